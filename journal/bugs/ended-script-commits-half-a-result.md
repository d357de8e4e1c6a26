# An ended job committed half a result

**Fixed.** The agent's lifeline is gone, and [nothing kills one process](../decisions/ending-a-job.md). The last section is of 0.5.0.

Found by the tester of Slurm: `ended-script-commits-half-a-result`. In `producer | cat > tmp && mv tmp result`, the shell renamed the half-written file after pagelend had killed the producer. The retry took it for finished.

**Cause.** The node, the holder and the agents killed only processes that have an agent. The keeper then went through the others one generation at a time, and read all of `/proc` for each.

**Fix.** [Every ending stops the whole job first](../decisions/ending-a-job.md). That entry has what lost, the costs and what is left.

**Test.** `test_no_stage_commits_half_a_result`, for a failed disk and for each of the job's companions being killed.

## When the daemon and its holder die together

**Open.** The agent's `Lifeline` then has the kernel kill a process that is evicting or has paged a file, before the keeper has stopped the rest. `test_nor_if_a_producer_with_a_paged_file_loses_daemon_and_holder` is expected to fail.

**Built, and undone** (0223ebd9). The keeper held the node's end of each lifeline too, and closed it once it had stopped the job. That test then passed.

| Option that lost | Why |
|---|---|
| SIGSTOP in place of SIGKILL | It would not free a thread that waits for the dead node, and [hung the command's own lifeline](command-dies-alone-with-its-companions.md). |
| A second lifeline that stops the process meanwhile | It would matter only if the keeper is stopped with its job, and the SIGCONT that wakes them discards that stop. |

But a suspended job, whose keeper is stopped too, no longer died with the daemon and the holder. On waking it printed a rewritten file's old bytes, in 3 of 3 runs by the tester of that fix, and three older tests failed.

`test_a_suspended_job_prints_no_old_bytes_after_losing_daemon_and_holder` guards against that. A job that 0.4.0 has started ends in the old way.
