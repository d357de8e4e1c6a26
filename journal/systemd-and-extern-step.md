# Two things that systemd and Slurm do otherwise than the code assumed

**Result.** The unit has time-outs of 10 s, and the plugin passes over Slurm's `extern` step. Both were found in those projects' sources.

## systemd ignores `MAINPID=` while it stops a unit

If a hung file server keeps a dead daemon's thread alive, the holder names another process as the main one and kills that. systemd hears that only while the unit runs, from v256 also during a restart,
and never after the watchdog has fired. It then waits after each of up to four signals, 90 s by default. `restart_wait` is 2 minutes, so every paged job of the node was ended.

With 10 s each, the watchdog's 60 s and all four waits end after 101 s. The price is that a daemon which takes over 10 s to stop is killed, which jobs and volumes bear as any crash.
`test_systemd_gives_a_stuck_daemon_up_before_its_jobs_are_ended` holds the sum. It has not been tried under systemd itself.

## The `extern` step has no variables

With `PrologFlags=contain`, each job has a step without an environment. The plugin took the missing partition as a reason to ask the controller, so every job of every partition cost one `squeue` on each node.
Test: `test_a_job_of_another_partition_costs_the_controller_no_question`.

Each later `srun` of a paged job still asks. Its environment has the grant, but [a user can change that](bug-variables-escape-the-grant.md).
