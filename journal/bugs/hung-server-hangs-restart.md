# A restart beside a hung file server hung every job

Found by the review of 0.2.0.

**Cause.** A thread that waits for a FUSE server cannot be killed. The holder waited for the daemon's pidfd, which waits for all threads.

**Fix.** The holder hears of the main thread's death by `PR_SET_PDEATHSIG`, and counts `restart_wait` from then. After a second it goes on if only threads
named `pagelend-files` are left. It closes descriptors one by one, and starts another thread when a `close` hangs.

**What lost.** Going on as soon as the main thread is dead. A write to the store or a copy into a job could then land after the next daemon's.

**Test.** `test_a_hung_server_holds_up_no_restart`.

**Left.** The dead daemon keeps its memory until the server answers. Not tried under systemd, which waits for its main process before it starts the next.
