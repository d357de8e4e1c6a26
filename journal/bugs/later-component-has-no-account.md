# A later component of a job got no figures

Found by the tester of Slurm: `later-component-has-no-account`.

**Cause.** In every component's steps, `SLURM_JOB_ID` is the first one's. The node kept the account under that.

**Fix.** The plugin [tells the task its own job](steps-of-two-partitions-run-unpaged.md). The agent compares the same id with the node's, or it would take the task for another job's.

**Test.** `test_each_component_of_a_step_has_its_own_partition_and_account`.
