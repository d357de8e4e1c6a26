# A read at the end moved another thread's seek

**Found** by the tester of the promises, as `read-at-the-end-moves-anothers-seek`. Reads gave bytes from the wrong place.

**Cause.** A read took its whole buffer, and gave the surplus back by a relative seek.

**Fix.** It looks first and takes only what the file has, under a lock that `lseek` takes too.

**What remains.** Another process that shares the descriptor can still seek between the look and the step. The read is then short, or the position passes the end for a moment.

**Cost.** One more system call for each read, and two for each seek.

**Test.** `test_a_read_at_the_end_leaves_another_threads_seek_alone` in `test_index_versions.py` fails on 0.4.0.
