# Controller down delays job

Found by reading the manual and journal of 0.4.0 against its promises.

**KP75, open.** With the controller down, a job starts 20 s late, and its figures may reach only the log. Expected to fail: `test_a_step_does_not_wait_for_a_controller_that_is_down`.

A short timeout was not built. The wait is `squeue`'s own, and is what gets a step its grant, and a job its figures, while a controller restarts or is busy. Without it a lone `srun` would get the default. The figures cannot be sent later, since Slurm takes no change to a finished job.
