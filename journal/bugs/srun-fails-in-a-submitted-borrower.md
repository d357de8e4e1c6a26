# `srun` failed in a borrower that another job had submitted

Found by the tester of Slurm: `srun-fails-in-a-submitted-borrower`.

**Cause.** The filter had made its request one for each node, so its submitter's `SLURM_MEM_PER_CPU` stayed beside `SLURM_MEM_PER_NODE`.

**Fix.** The plugin [sets the first anew](steps-of-a-borrower-wait-for-each-other.md), and removes the second.

**Test.** `test_the_steps_of_a_borrower_get_their_cpus_part_of_its_memory`.
