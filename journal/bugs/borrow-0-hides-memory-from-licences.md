# The memory of jobs with `--borrow=0` was offered to borrowers

Found by the tester of Slurm: `borrow-0-hides-memory-from-licences`.

**Cause.** Such a job takes no licences, but every job with a grant counted as licensed.

**Fix.** Only a grant above zero counts.

**Test.** `test_what_the_node_knows_of_a_task`.
