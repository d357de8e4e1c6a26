# A replacement ended a job after a look

**Found** by the tester of indexes, as `replacement-ends-job-after-a-look`. `other-files-writes-end-job` has the same cause.

**Cause.** Events were read only once a ctime had moved, so an old `O_RDWR` open, or the queue's overflow, counted as a write.

**Fix.** A thread judges a local file after each of its events, and stops watching one that has been written. The next daemon watches too, which fixes KE3 for local files.

**Cost.** One thread.

**Test.** `test_a_mapper_outlasts_a_replacement_after` in `test_index_versions.py` fails on 0.4.0.
