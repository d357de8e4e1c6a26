# `srun --container` ran unpaged, and said nothing

**How it shows.** A tester of the connectors started a step with `--container` in a paged partition, under Slurm 22.05 with runc. It ran rightly, but outside the pager and with no warning.

**Cause,** presumably. The plugin changes the task's command, but Slurm has already written that into the bundle, from which the runtime takes it.

**Fix.** The plugin sees `SLURM_CONTAINER` in the task's environment, leaves the command alone and says that the task runs unpaged. From 23.11 on, changing it would put a path of the host before a command that runs in the container.
Paging such a task would need a wrapper in `oci.conf`, which was not tried.

**Test.** `test_a_container_is_paged_or_told_that_it_is_not`. A script stands in for the runtime.

**KP72, open.** `srun --container` runs unpaged. So does `--multi-prog` before Slurm 23.11, in silence. A wrapper in `oci.conf` is untried. Expected to fail: `test_slurms_container_is_paged`.
