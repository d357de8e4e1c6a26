# Cached attributes hide a change

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_an_open_index_keeps_its_bytes_and_the_next_opening_has_the_new`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KW10.** In 0.4.0: An open index gives old content after another machine's change, until cached attributes expire. No round changes a file on a server. See [one-version-for-each-opening](../decisions/one-version-for-each-opening.md).

**An attempt.** We had each read ask the server for the file's status. On FUSE, reading 48 MiB in steps of 4 KiB then took 7.7 s in place of 0.19 s, in one run each on a busy machine. The test still failed, and we did not find out why.
The likely reason is that the reader turns to the file itself, whose old pages this machine has cached, and that those match the seal. A plain program gets them too. It would also make every read wait for a hung server, so it was taken out.
