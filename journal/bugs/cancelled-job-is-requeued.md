# A cancelled job runs again

`cancelled-job-is-requeued` was found by the tester of jobs and connectors.

**How it shows.** The plugin has `requeue=2`. A job stands still because its daemon has died, and its user runs `scancel`. Then `restart_wait` passes.
The output says "CANCELLED" and then "asking Slurm to requeue", and the job runs again from its start, over whatever its user has done since.

It takes a command that outlasts Slurm's SIGTERM, as a script that tidies up does, and an end by pagelend within `KillWait`.

**Cause.** `SlurmEnding::requeue` (`src/launch/settings.cc`) does not look at the job's state, and `scontrol requeue` also takes a job that has been cancelled.
By reading, one that has reached its time limit comes back too.

**Fix.** It asks for the job's state first, and requeues only one that is running.

**Left.** A `scancel` in the milliseconds between the two calls. `scontrol requeue` takes no condition.

**Test.** `test_but_not_if_it_has_been_cancelled` in `test_slurm_requeues.py`.
