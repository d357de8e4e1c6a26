# A database's reader is ended when its index is replaced

`scattered-reader-is-ended` was found by the tester of the fixes to reads. It breaks I8, R1 and J2, and 0.4.0 does not have it.

**How it shows.** sqlite3 looks up 30,000 rows of a sealed database. A new release is renamed over it and sealed, and the daemon restarts. The job is ended, since the old file "has changed".
Moving or removing the file does the same. A forked child needs no restart, if its parent has closed the file. Without a seal, `touch` alone does it, or `chmod` on FUSE.

**Cause.** With the seal and the handle gone, only `ReadHistory` can vouch for the new ctime, and it gives up after 16,383 ranges. It also gives up in a child that was forked
while another thread was reading.

**Fix.** Once the ranges are used up, a history maps a bit for each 4 KiB of its file. A read that touches a new block reads the rest of it too, for the sum.
Each change to a history is now one store and a record of it, which a forked child finishes. No test forks at that moment.

Hashing the whole file when the ranges run out was not built: it would stop a lookup in a large database for minutes. A growing list of ranges has no bound.

**Cost.** 32 KiB of address space for each GiB of such a file, and up to two more round trips for a block's first unaligned read. Ranges that come to touch are no longer joined.
A process that is refused that memory is still ended by a new ctime.

**An append still ends a reader,** and that is right. 0.4.0 gave EIO for a new size, which programs took for the file's end. A job gets the content that it opened or is ended,
and here that content is no longer what `fstat` and `SEEK_END` describe.

**Test.** `test_a_reader_outlasts_a_new_release_of_a_sealed_index`, `test_a_scattered_reader_outlasts_touch` and `test_but_not_a_change_to_what_it_has_read_last` in `test_unchanged_indexes.py`.
