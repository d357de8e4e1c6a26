# Changed variables escaped a job's grant

KS14 was a known issue: `env -i pagelend run` in a task, or a step with a changed variable, was not held to the job's `--borrow`.

**Cause.** The limit came from the environment.

**Fix.** A step's grant [comes from the controller](steps-of-two-partitions-run-unpaged.md). The node gives a job that descends from a task's keeper that task's Slurm job and terms. That costs a look at each ancestor when a job starts.

**Left.** A task with `PAGELEND_SLURM=off` has no keeper, and needed [another fix](environment-escapes-borrow.md).

**Tests.** `test_a_step_cannot_change_its_grant` and `test_a_job_inside_a_task_has_its_limit_without_its_variables`.
