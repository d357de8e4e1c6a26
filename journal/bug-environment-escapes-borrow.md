# Environment escapes borrow

Found by reading the manual and journal of 0.4.0 against its promises.

**KS14, open.** In 0.4.0: `env -i pagelend run`, or changed `SLURM_` variables, escape the job's `--borrow`. Limits come from the environment. Expected to fail: `test_an_empty_environment_keeps_the_jobs_limit`. See [bug-variables-escape-the-grant](bug-variables-escape-the-grant.md).
