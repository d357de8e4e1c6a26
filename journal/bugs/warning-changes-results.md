# A warning changed a job's results

**Fixed.** The last message, that a program's job is over, goes to the node's log. See the end.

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

**What was left in 0.5.0.** A first program whose environment names a job that is over said so on descriptor 2, before its own code runs. It has no job whose standard error could be asked for.

**Why that stayed open.** The manual promises this warning to a batch script that a paged job has submitted, and `test_a_job_that_a_paged_job_submits_is_no_part_of_it` looks for it in Slurm's output file.
There descriptor 2 is a regular file that somebody opened before the first program started. So it is in `test_a_former_jobs_environment_puts_no_message_in_a_data_file`, which is expected to fail.
The process has the same state in both, so no rule can write to one and spare the other. Warning only at a terminal would leave batch jobs unpaged in silence.

**A built attempt** kept the warning out of regular files unless `SLURM_JOB_ID` was set. The test of the data file passed. But by that rule `2>log`, and the output file of any other queue, lose the promised warning, while `$(tool 2>&1)` still gets it. It was taken out.

**A second attempt** (461437c9, 8ef074bc) compared descriptor 2 with those of the process's ancestors, and sent the warning to the terminal if they differed. It spared `2>data` and `$(tool 2>&1)`.
But with no terminal, `prog >log 2>&1` then ran unpaged in silence, which breaks J16, and `test_a_finished_jobs_environment_costs_one_warning` failed. A job that is killed with no word of why is worse than one line on standard error, so it was undone.

**The end.** Both attempts tried to keep the promise of a warning. But a changed result is worse than a missing line, so the promise was changed instead. The agent says nothing, and the node that refuses the token logs the process and its user, at most once a second for each user.
Where no daemon runs, nothing is said at all. `test_a_former_jobs_environment_puts_no_message_in_a_data_file` fails on 0.5.0.
