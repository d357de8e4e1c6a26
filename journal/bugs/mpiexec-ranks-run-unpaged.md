# The ranks of MPICH ran unpaged

Found by the tester of Slurm: `mpiexec-ranks-run-unpaged`. Ranks on other nodes were killed within their grant.

**Cause.** The proxy gives its ranks the batch script's environment. The agent took any other `PAGELEND_JOB` for that of a nested `pagelend run`.

**Fix.** Only a relay's child may pass to another job. Any other program gets its parent's job again.

**What lost.** Falling back only if the node does not know the token. On the script's own node it does, and the rank would miss its step's limit.

**Test.** `test_a_child_that_is_given_another_jobs_variables_stays_in_its_own`.
