# A database's reader is ended when its index is replaced (open)

`scattered-reader-is-ended` was found by the tester of the fixes to reads. It breaks I8, R1 and J2, and 0.4.0 does not have it.

**How it shows.** sqlite3 looks up 30,000 rows of a sealed database. A new release is renamed over it and sealed, and the daemon restarts. The job is ended, since the old file "has changed".
Moving or removing the file does the same. A forked child needs no restart, if its parent has closed the file. Without a seal, `touch` alone does it, or `chmod` on FUSE.

**Cause.** With the seal and the handle gone, only `ReadHistory` can vouch for the new ctime, and it gives up after 16,383 ranges. It also gives up in a child that was forked
while another thread was reading.

**Test.** `test_a_reader_outlasts_a_new_release_of_a_sealed_index` in `test_unchanged_indexes.py`.
