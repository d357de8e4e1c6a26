# A stage commits half a result if run, keeper and relay are killed together

**Fixed.** The pipe is gone, and [the node, the holder or the swap service ends the job by its mark](../decisions/ending-a-job.md). `test_nor_if_all_its_companions_die_with_the_daemon` holds that. The rest of this entry is of 0.5.0.

`command-dies-alone-with-its-companions` was found by the tester of the fixes to launching. It is in 0.4.0 too.

**How it shows.** After one `kill -9` of all three, a stage that reads from the command sees the end of its input and goes on, in 8 of 8 tries. It did not if the keeper or `pagelend run` was spared.

**Cause.** The pipe of `die_when_closed` (`relay.cc`) kills the command alone, before the node has stopped the other processes.

**Tried.** The pipe sent SIGSTOP instead, and left the killing to the node. This bug's test then passed, in one run. But `test_an_orphan_that_nobody_can_find_does_not_wait_for_ever`, with the daemon killed too, hung for over a minute. A stopped command needs somebody to kill it, and the pipe is there for when nobody is left.

**Fix.** The node holds the pipe too, until it has stopped the job. The kernel signals when either end closes, so the keeper sends both to each daemon. No record changed, and a daemon of 0.4.0 ignores the message.

**Cost.** Two more of the node's descriptors for each job. If all three die while the node is paused, the job runs on until it wakes.

**Left, from the code.** The command still dies alone if the three are killed while there is no daemon, or under kernel swap.

**Test.** `test_a_job_ends_as_a_whole_if_run_keeper_and_relay_are_killed` in `test_interrupted_endings.py`.

`test_a_starting_command_dies_with_its_companions` kept the node paused, to stand for one that has missed the command. That asked for this very bug, so it now resumes the node.
`test_so_does_a_command_that_the_node_cannot_find` has a command that the node really misses. `test_an_orphan_without_environment_is_killed` now waits until its process is an orphan.

**Test of what remains.** `test_so_it_does_if_they_are_killed_while_no_daemon_runs`. The case of kernel swap has none.
