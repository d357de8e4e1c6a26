# An ended job committed half a result

Found by the tester of Slurm: `ended-script-commits-half-a-result`. In `producer | cat > tmp && mv tmp result`, the shell renamed the half-written file after pagelend had killed the producer. The retry took it for finished.

**Cause.** The node, the holder and the agents killed only processes that have an agent. The keeper then went through the others one generation at a time, and read all of `/proc` for each.

**Fix.** [Every ending stops the whole job first](ending-a-job.md). That entry has what lost, the costs and what is left.

**Test.** `test_no_stage_commits_half_a_result`, for a failed disk and for each of the job's companions being killed.

**Still open.** If the daemon and its holder are killed together, the agent's `Lifeline` has the kernel kill a process that is evicting or has paged a file, before the keeper has stopped the rest.
`test_nor_if_a_producer_with_a_paged_file_loses_daemon_and_holder` showed it in 8 of 8 runs, with the keeper stopped.

No fix was built. SIGSTOP in place of SIGKILL would not free a thread that waits for the dead node, and [hung the command's own lifeline](bug-command-dies-alone-with-its-companions.md).
What is left to try is two lifelines: one that stops the process when the node has gone, and one that kills it when the keeper has gone too.
