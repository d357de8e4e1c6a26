# An ended job committed half a result

Found by the tester of Slurm: `ended-script-commits-half-a-result`. In `producer | cat > tmp && mv tmp result`, the shell renamed the half-written file after pagelend had killed the producer. The retry took it for finished.

**Cause.** The node, the holder and the agents killed only processes that have an agent. The keeper then went through the others one generation at a time, and read all of `/proc` for each.

**Fix.** [Every ending stops the whole job first](ending-a-job.md). That entry has what lost, the costs and what is left.

**Test.** `test_no_stage_commits_half_a_result`, for a failed disk and for each of the job's companions being killed.

## When the daemon and its holder die together

The agent's `Lifeline` then had the kernel kill a process that was evicting or had paged a file, before the keeper had stopped the rest.

**Fix.** The keeper holds the node's end of each lifeline too, and closes it once it has stopped the job. Older agents need no change, and older keepers ignore the message.
`test_nor_if_a_producer_with_a_paged_file_loses_daemon_and_holder` failed in 8 of 8 runs before.

| Option that lost | Why |
|---|---|
| SIGSTOP in place of SIGKILL | It would not free a thread that waits for the dead node, and [hung the command's own lifeline](bug-command-dies-alone-with-its-companions.md). |
| A second lifeline that stops the process meanwhile | It would matter only if the keeper is stopped with its job, and the SIGCONT that wakes them discards that stop. |

**Cost.** One more of the keeper's descriptors for each attached process. If the keeper is stopped when both die, the job is ended only when it wakes, and [may act on old bytes](bug-job-acts-on-old-bytes.md) until then.

**Left, from the code.** The keeper holds no lifeline past a quarter of its limit of descriptors, nor that of a process which attached while the keeper's socket was full. A job that 0.4.0 has started ends in the old way.
