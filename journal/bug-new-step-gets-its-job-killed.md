# A new step gets its job killed

**Open.** Found by the tester of clients. [The fix for skipped steps](bug-lifted-limit-fails-new-steps.md) foresaw it.

**How it shows.** Under cgroup v1, a batch job of 200 MB has 260 MiB of heap, and fills 70 MiB of shared memory about once a second. Beside that it runs `srun true` in a loop.
4 of 6 such jobs ended as OUT_OF_MEMORY within 12 s. Without the steps, none of 6 did.

**Cause.** Each step's start puts Slurm's own limit back, and the node [lifts](bug-neighbour-gets-job-killed.md) it only at its first look after `LiftPause` has ended.
The paged heap fills that limit, so the kernel kills for whatever grows meanwhile.

**Test.** `test_shared_memory_grows_before_the_node_has_made_room` stops the daemon to widen the moment. The figures above took no fault.
