# A component of a step took the last one's partition

Found by the tester of Slurm: `component-takes-last-ones-partition`. A borrower beside a component in an unpaged partition ran unpaged, and was killed.

**Cause.** `srun` gives all components the last one's `SLURM_JOB_PARTITION`.

**Fix.** The plugin [asks the controller](steps-of-two-partitions-run-unpaged.md), for every component of such a job.

**Test.** `test_each_component_of_a_step_has_its_own_partition_and_account`.
