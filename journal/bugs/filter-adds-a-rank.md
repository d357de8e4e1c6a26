# The filter gave a job another task

Found by the tester of Slurm: `filter-adds-a-rank`. `-N2 -n3` got four CPUs, and `mpiexec` ran four ranks.

**Cause.** The filter set `ntasks_per_node`, rounded up, and Slurm multiplies that by the nodes.

**Fix.** It is set only where it divides the tasks. Otherwise Slurm spreads them, and a node that gets more than was counted pages the rest to its disk.

**Test.** `test_a_borrower_gets_no_more_tasks_or_nodes_than_were_counted`.
