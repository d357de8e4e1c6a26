# A job that ran unpaged left the last job's report in place

**How it showed.** A tester of the operator's tools ran `pagelend run --or-unpaged --report FILE` with the node down. The command ran, and FILE still had an earlier job's figures and `exit_status`.

**Cause.** The file was opened only after the node had accepted the job. A failure to open it even counted as a reason to run unpaged.

**Fix.** The command takes the place of `pagelend run`, so nobody is left to write a report after it. One is written first, with only the note that says why the job is not paged. If that fails, the status is 125, as the manual says.
Waiting for the command instead was not built: under Slurm it would put a supervisor around every task of a node that is down.

**Test.** `test_a_job_that_runs_unpaged_leaves_no_earlier_jobs_report` fails without it.

**Cost.** With `--or-unpaged`, a report that cannot be written now keeps the command from starting, as it does without that option.
