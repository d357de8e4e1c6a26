# A stage commits half a result if run, keeper and relay are killed together (open)

`command-dies-alone-with-its-companions` was found by the tester of the fixes to launching. It is in 0.4.0 too.

**How it shows.** After one `kill -9` of all three, a stage that reads from the command sees the end of its input and goes on, in 8 of 8 tries. It did not if the keeper or `pagelend run` was spared.

**Cause.** The pipe of `die_when_closed` (`relay.cc`) kills the command alone, before the node has stopped the other processes.

**Tried.** The pipe sent SIGSTOP instead, and left the killing to the node. This bug's test then passed, in one run. But `test_an_orphan_that_nobody_can_find_does_not_wait_for_ever`, with the daemon killed too, hung for over a minute. A stopped command needs somebody to kill it, and the pipe is there for when nobody is left.

**Not built.** The node could hold the pipe open until it has stopped the job. It needs both ends, since the kernel signals when either closes, so the message that starts a job and the records of a take-over would change.

**Test.** `test_a_job_ends_as_a_whole_if_run_keeper_and_relay_are_killed` in `test_interrupted_endings.py`.
