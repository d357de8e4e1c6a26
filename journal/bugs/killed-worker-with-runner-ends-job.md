# A dying runner passed for a child that shares memory

The tester of heaps found `killed-worker-with-runner-ends-job`.

**How it showed.** Killing one worker on a busy core ended its whole job.

**Cause.** After 0.1 s the node asks whether another process still has the memory. A runner does, until it next gets a core.

**Fix.** `does_another_map` leaves out runners, by their name.

**Cost.** None.

**Test.** `test_a_killed_workers_runner_is_no_child_that_shares_it` holds a runner at its exit by `ptrace`.
