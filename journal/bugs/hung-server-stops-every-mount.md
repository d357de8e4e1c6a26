# Hung server stops every mount

`hung-server-stops-every-mount` was found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** One mount's hung server stops the readers of all other mounts of the node, whoever they are, even those of a local disk.

Twenty threads have opened a file in the first mount, and begin to read just after its server has stopped. Another user's read of a local file in a second mount then waits for as long as that server does.

Only the hung server's readers should wait.

**Cause,** from reading the code of 0.4.0: each opening at the node takes one of its user's 16 threads (src/heap/linux/blocking_pool.h:57, src/files/indexes/indexes.cc:37), and every mount is root to the node. The node keeps saying `waiting` (src/files/reads/server.cc:270), so no mount falls back on its source.

**Fix.** At most 16 of a user's threads wait for one file system, and other threads stand in for them. See [waits-for-file-systems.md](../decisions/waits-for-file-systems.md).

**Cost.** The first call that finds all threads hung waits for 0.1 s.

**Test.** `test_its_mounts_readers_stop_no_other_mount` and `test_its_jobs_stop_no_other_job_of_their_user`.
