# A warning changed a job's results

**How it showed.** A tester of real programs ran `v=$(tool --version 2>&1)` with a static tool, and the value began with pagelend's warning. A program that had closed standard error and opened a file found the line in that file.
Where standard error had no reader, the tool died of SIGPIPE before its start. `pagelend run`'s own last warning turned status 0 into SIGPIPE, or into 1 on a full disk.

**Cause.** The agent wrote to whatever descriptor 2 was. Neither it nor `pagelend run` expected a write to fail.

**Fix.** `PAGELEND_STDERR` holds the device and inode of the job's standard error, and the agent warns only there. Otherwise it marks its note, and `pagelend run` prints that at the job's end.
Both write with SIGPIPE and SIGXFSZ blocked, take back a signal that they have caused, and ignore the failure.

**Tests.** All of `test_warnings.py` failed before.

**Cost.** One more variable in the job's environment.

| Option that lost | Why |
|---|---|
| Pass each warning through the node and the keeper | A process in a root without `/proc` cannot reach the node, and must still warn. |
| Keep a descriptor of the job's standard error in each process | A background process would keep its reader waiting. |

**KW12.** Two messages still went to any descriptor 2. Why a process is ended is now said only on the job's standard error, and reaches `pagelend run` through the node.
`test_a_process_that_gives_up_writes_nothing_into_its_own_files` failed before.

**A former job's environment, fixed.** A first program whose environment names a job that is over said so on descriptor 2, whatever that was. It has no job whose standard error could be asked for.
The manual promises this warning to a batch script that a paged job has submitted, where descriptor 2 is a regular file too. The process has the same state in both cases, but its ancestors do not.

Now it warns at a device, such as a terminal, or if all of the user's processes above it have the same descriptor 2. What a queue opens for a script passes, since the queue's process is another user's. `2>data` and `$(tool 2>&1)` do not.
`test_a_former_jobs_environment_puts_no_message_in_a_data_file` failed before in both ways, and `test_a_job_that_a_paged_job_submits_is_no_part_of_it` still finds the warning.

That fix left `prog 2>log` unpaged without a word, as a tester showed. So the warning then goes to the controlling terminal, and `test_a_former_jobs_environment_is_named_at_a_terminal` failed without that.

**Its cost.** A program without a terminal, whose errors a script has redirected, runs unpaged without a word. Without `/proc`, or below another user's process, descriptor 2 still counts as standard error.
`test_a_former_jobs_environment_is_named_without_a_terminal` is expected to fail.

**An attempt that lost** kept the warning out of regular files unless `SLURM_JOB_ID` was set. By that rule the output file of any other queue lost it, while `$(tool 2>&1)` still got it.
