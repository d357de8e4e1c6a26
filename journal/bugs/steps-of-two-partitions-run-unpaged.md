# Tasks were known by variables that were another's

Found by the tester of Slurm: `steps-of-two-partitions-run-unpaged`. With `-p a,b` every step ran unpaged in silence, and was killed within its grant.

**Cause.** The plugin and `pagelend run` believed Slurm's variables. A step's `SLURM_JOB_PARTITION` is the whole list.

**Fix.** The plugin takes the job and step from SPANK, and the partition, restarts and grant from the controller. It tells the task in variables that it sets anew each time. Slurm's own only stand in for a silent controller, and spare it the steps that name no paged partition.

**What lost.** Taking the list's first name, which leaves [heterogeneous steps](component-takes-last-ones-partition.md) wrong.

**Cost.** One `squeue` on each node for each step. The steps of a batch job used to inherit its answer.

**Tests.** `test_a_step_has_the_settings_of_the_partition_that_its_job_has_got`, and `test_a_script_does_not_take_its_submitters_step`.
