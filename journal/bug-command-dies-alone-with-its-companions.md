# A stage commits half a result if run, keeper and relay are killed together (open)

`command-dies-alone-with-its-companions` was found by the tester of the fixes to launching. It is in 0.4.0 too.

**How it shows.** After one `kill -9` of all three, a stage that reads from the command sees the end of its input and goes on, in 8 of 8 tries. It did not if the keeper or `pagelend run` was spared.

**Cause.** The pipe of `die_when_closed` (`relay.cc`) kills the command alone, before the node has stopped the other processes.

**Test.** `test_a_job_ends_as_a_whole_if_run_keeper_and_relay_are_killed` in `test_interrupted_endings.py`.
