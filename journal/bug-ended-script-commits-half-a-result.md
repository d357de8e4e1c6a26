# An ended job committed half a result

Found by the tester of Slurm: `ended-script-commits-half-a-result`. In `producer | cat > tmp && mv tmp result`, the shell renamed the half-written file after pagelend had killed the producer. The retry took it for finished.

**Cause.** The node, the holder and the agents killed only processes that have an agent. The keeper then went through the others one generation at a time, and read all of `/proc` for each.

**Fix.** [Every ending stops the whole job first](ending-a-job.md). That entry has what lost, the costs and what is left.

**Test.** `test_no_stage_commits_half_a_result`, for a failed disk and for each of the job's companions being killed.
