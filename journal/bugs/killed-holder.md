# A killed holder was never replaced

First found by the review of 0.2.0.

**Cause.** The holder is cloned without `exec`, since that would unshare the descriptors, and so it was made only while the daemon had one thread.

**Fix.** The daemon clones another after 0.1 s, and an orderly stop waits for that. Another thread may hold one of the C library's locks at that moment,
so the new holder takes those that it will need at once, under an alarm. It then says that it is ready.

At first the daemon took any living holder for a working one. A tester of operations met one that hung in 1 of 87 kills, and a restart within the alarm's 5 s
lost every job. Now the daemon looks every 2 ms, replaces a holder that sleeps before it is ready, and stops in order only beside a ready one.

**Test.** `test_a_killed_holder_is_replaced`. `test_a_new_holder_that_hangs_loses_no_job` makes one hang.

**Cost.** A late holder keeps a copy of the daemon's heap as it was. Page data is left out by `MADV_DONTFORK`, and it unmaps shared memory.
