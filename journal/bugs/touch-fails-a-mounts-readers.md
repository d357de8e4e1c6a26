# Touch fails a mounts readers

**No longer a wrong answer for jobs.** After `touch`, a `getc` loop counted 0 bytes of 6 MB, with status 0. Now [the mount has that job ended](../decisions/mounts-refuse-in-doubt.md): see `test_touch_gives_no_short_result`. The EIO itself stays open, and local files without a seal [get it too](harmless-change-ends-a-reader.md). What follows is the state of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KE5, partly fixed.** In 0.4.0, `touch` gave EIO to a mount's readers, and so did renaming the open file. Content now decides, with or without a seal. See [bug-replacement-with-backup-gives-mount-eio](replacement-with-backup-gives-mount-eio.md).

**Before the first read** there is no content to compare, so an unsealed file still gave EIO. For a local file, the mount now keeps the inotify watch from before the doubt, and asks it once the writer has left.
If that has heard of new attributes and of no write, the reader goes on: `test_a_touch_before_the_first_read_fails_nothing`, with `test_a_rewrite_before_the_first_read_does_not_pass_for_a_touch` as its control.
Stores through a mapping that are followed by `touch` or `chmod` pass too. The reader then gets the new content, and nothing of the old.

**What is left.** The unread parts of [a server's unsealed file](mount-gives-a-half-written-file.md) give EIO, since nothing tells `touch` from a writer who has paused. `test_a_touch_of_a_servers_file_fails_nothing` is expected to fail.
