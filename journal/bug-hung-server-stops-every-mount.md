# Hung server stops every mount

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** One mount's hung server stops the readers of all other mounts of the node, whoever they are, even those of a local disk.

Twenty threads have opened a file in the first mount, and begin to read just after its server has stopped. Another user's read of a local file in a second mount then waits for as long as that server does.

Only the hung server's readers should wait.

**Cause,** from reading the code of 0.4.0: each opening at the node takes one of its user's 16 threads (src/heap/linux/blocking_pool.h:57, src/files/indexes/indexes.cc:37), and every mount is root to the node. The node keeps saying `waiting` (src/files/reads/server.cc:270), so no mount falls back on its source.

**A possible fix,** not yet tried: give the pool a lane for each user and device, or one for each mount.

**Test.** `tests/bugs/indexes/hung-server-stops-every-mount.py` is expected to fail.
