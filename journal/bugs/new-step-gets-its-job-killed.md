# A new step gets its job killed

Such a job [no longer has status 0](neighbour-gets-job-killed.md).

**Partly fixed.** Found by the tester of clients. [The fix for skipped steps](lifted-limit-fails-new-steps.md) foresaw it.

**How it shows.** Under cgroup v1, a batch job of 200 MB has 260 MiB of heap, and fills 70 MiB of shared memory about once a second. Beside that it runs `srun true` in a loop.
4 of 6 such jobs ended as OUT_OF_MEMORY within 12 s. Without the steps, none of 6 did.

**Cause.** Each step's start puts Slurm's own limit back, and the node [lifts](neighbour-gets-job-killed.md) it only at its first look after `LiftPause` has ended.
The paged heap fills that limit, so the kernel kills for whatever grows meanwhile.

The plugin also brought the limit down on a job that had yet to make room, to just what that was using.

**Fix.** The plugin lowers the limit only while what the kernel cannot reclaim is below Slurm's, and otherwise puts the lift back and waits. Once Slurm has forked the step's first task, the plugin lifts the limit again itself.
The node restores no cgroup during such a pause, or it would forget one that is about to be lifted.

**Left.** Slurm's own limit holds while the plugin frees cached files, and from Slurm's write to that fork. A job that grows by more than its margin just then is still killed.
Turning the OOM killer off for that time was not built: system calls would fail with ENOMEM instead.

**Tests.** `test_shared_memory_grows_before_the_node_has_made_room` stops the daemon to widen the moment. Its case `during_the_start` holds the step there, and is expected to fail.
The figures above took no fault, but three imitations of that job did not repeat them, with or without the fix. Beside two writers of files, 1 of 3 jobs was killed before and none of 3 after, and 28 steps ran in place of 5.
