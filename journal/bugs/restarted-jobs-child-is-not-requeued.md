# A job that a restarted job had submitted was not requeued

Found by the tester of Slurm: `restarted-jobs-child-is-not-requeued`.

**Cause.** Slurm sets `SLURM_RESTART_COUNT` only in a job that has been restarted, so others have their submitter's.

**Fix.** The plugin [passes on the controller's count](steps-of-two-partitions-run-unpaged.md).

**Test.** `test_only_a_job_that_pagelend_has_ended_is_requeued`. It had used this very mistake to stand for a restart, and now lets Slurm restart the job.
