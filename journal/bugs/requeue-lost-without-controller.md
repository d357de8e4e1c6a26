# A job that is ended while Slurm's controller is down is not requeued

`requeue-lost-without-controller` was found by the tester of jobs and connectors.

**How it shows.** The plugin has `requeue=1`. The controller is stopped, and pagelend ends a job. When the controller is back, the job is FAILED with 125, and has no restart.

**Cause.** `SlurmEnding::requeue` (`src/launch/settings.cc`) runs `scontrol requeue` once and ignores its status. That gives up after about 10 s, while Slurm goes on trying to report the job's end.

**Fix.** While `scontrol` cannot reach the controller, `pagelend run` says so and tries again. Slurm cannot give the node to another job meanwhile, and a signal still ends the wait.

**Test.** `test_it_is_requeued_when_the_controller_is_back` in `test_slurm_requeues.py`. The file's first test is the same with a controller, and passes.
