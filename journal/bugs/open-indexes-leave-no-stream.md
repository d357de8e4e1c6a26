# Open indexes leave other readers no stream

**Fixed.** Found by the tester of [the fix for a 129th open index](reads-pass-the-seal.md), which let one process cause it.

**How it shows.** One job holds 7,000 named indexes open, on a daemon with 20,000 descriptors. In another job of that user, `touch` holds a reader up, and a log that grows in a named folder ends its reader with status 125.

**Cause.** Streams and small files had one share of the user's descriptors. A reader without a stream takes the daemon to be away: it cannot ask whether a file has a writer.

**Fix.** A user's streams do not depend on that share until they have a sixteenth of the user's part: 1,024 streams under the packaged unit.

A limit on the handles of one process lost. The other indexes would not be read through the cluster, and many processes could still fill the share.

**Cost.** Where files have all that they may, processes keep three sixteenths of the part, and not a quarter. A reader is still refused if its user has both those streams and a full share.

**Test.** `test_open_indexes_leave_another_reader_a_stream`.
