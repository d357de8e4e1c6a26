# `srun --container` runs unpaged, and says nothing (open)

**How it shows.** A tester of the connectors started a step with `--container` in a paged partition, under Slurm 22.05 with runc. It ran rightly, but outside the pager and with no warning.

**Cause,** presumably. The plugin changes the task's command, but Slurm has already written that into the bundle, from which the runtime takes it.

No fix was built.

**Test.** `test_a_container_is_paged_or_told_that_it_is_not` is expected to fail. A script stands in for the runtime.
