# A script commits half a result if its caller exits as the job is ended

`orphaned-group-goes-on` was found by the tester of the fixes to launching. This way to half a result is not in 0.4.0, which killed parents first.

**How it shows.** A script under `nohup` ends with `pagelend run -- sh -c 'x=$(producer); commit'`, and `pagelend run` is killed. `commit` then ran in 7 of 20 jobs that had 32 more processes, and in 1 of 20 that had 4. It never did if the script stayed for 0.3 s.

**Cause.** The script leads the job's process group, and exits while the keeper [stops the job](../decisions/ending-a-job.md). The kernel then continues the orphaned group: another member gets a SIGCONT with `SI_KERNEL`. `StoppedProcesses` stops nobody twice, and kills children before their parents.

**Test.** `test_a_job_ends_as_a_whole_though_the_script_that_started_it_exits` in `test_interrupted_endings.py`.

**A fix that was undone.** In a6f2eb4a the relay left the command's group before the job was stopped, so that the group could not be orphaned. That passed this test.
But where the caller's group was orphaned already, as under `setsid`, it ceased to be so, and became so again when the command died. The kernel then sends SIGHUP to the whole group.
Other jobs of that caller died of it, in four tests of a run of the whole suite. Its fixer had seen three of those once, and blamed the shell.

**Fix.** The same, but only for a group that is not orphaned yet. When `pagelend run` or the keeper dies, the relay leaves the command's group, and the keeper waits for that before it stops anybody.
The command then has a parent elsewhere in the session, so the group is not orphaned before the command dies, which is last. An orphaned group needs nothing, since the kernel acts only on the change.
`test_ending_a_job_hangs_up_on_nobody_in_an_orphaned_group` has the bystander.

**Not built.** Holding all pipes open and killing parents first would itself orphan the groups below. `ptrace` stops a process for good, but attaching waits for one that is in `exec`.

**Cost.** The job runs on until the relay has left, and for at most 1 s. If the group's leader does not settle whether it is orphaned, the relay looks at every process first.
At first it always did. `test_no_stage_commits_half_a_result` then failed once: it closed the command's input as soon as `pagelend run` was dead, and the command could exit by itself. It now keeps that open until the stage has gone.

**Left, from the code.** A SIGCONT from outside, or a caller that exits by chance, in the milliseconds in which a job is ended for another reason.
