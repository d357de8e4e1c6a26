# The plugin lifted a limit that nobody would put back

**Fixed.** Found by the tester of the fixes for Slurm. It came with [the fix for new steps](new-step-gets-its-job-killed.md), and was never released.

**How it showed.** The daemon stopped for good while a step's start was held up. Afterwards the job's limit of 200M was 368M, until the next daemon started.

**Cause.** The holder tries for 10 s to put a limit back, and cannot while the plugin has the cgroup's lock. The plugin then lifted it again.

**Fix.** A node that cannot take the lock leaves a mark on the cgroup. The plugin takes that away, and does not lift.

**Cost.** If the node does want the lift after all, that comes at its next look, once.

**Test.** `test_lift_without_a_node.py`.
