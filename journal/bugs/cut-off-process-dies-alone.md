# A process that could not reach its node died alone

**No wrong answer is left.** It now has all of its job ended. Two lesser bugs remain, below.

**How it showed.** A stage of `stage | cat >tmp && mv tmp result` entered a root without `/proc`, and then read a damaged page of a sealed index. It was killed, and the script committed an empty result with status 0. 0.5.0 does that too.

**Cause.** The agent asks for a job's end on the node's socket. In a new root the way to that leads through `/proc`. When nobody answered, the agent killed its own process.

**Fix.** `chroot` attaches the process, so it has the doorbell, which needs no descriptor. It sets a flag and rings. The flag is no `Call`, since the thread may be inside a session already, or another may be waiting in one.
A write to the doorbell's page would have needed no flag, but a raw `mlockall` makes such a fault too.

**What is left.**

- A child that was forked in such a root is not attached, and has no place for the flag. It says why the job must end, and waits until somebody kills that.
- A correct job is ended if such a process maps an index, since the node can neither page nor copy that. 0.5.0 left it to the kernel, unchecked.

**Tests.** `test_a_process_that_is_cut_off_ends_all_of_its_job`. `test_it_maps_an_index` is expected to fail.
