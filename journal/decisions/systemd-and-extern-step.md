# Two things that systemd and Slurm do otherwise than the code assumed

**Result.** The unit has time-outs of 13 s and 3 s, a daemon that crashes under it exits without the kernel's wait for a core, and the plugin passes over Slurm's `extern` step.

## systemd ignores `MAINPID=` while it stops a unit

If a hung file server keeps a dead daemon's thread alive, the holder names another process as the main one and kills that. systemd hears that only while the unit runs, from v256 also during a restart,
and never after the watchdog has fired. It then waits after each of up to four signals, 90 s by default. `restart_wait` is 2 minutes, so every paged job of the node was ended.

The first choice was 10 s for each wait. But a daemon that is stopped may itself take 10 s to save its volumes, and would have been killed just then. With 3 s after the watchdog's signal and 13 s after each other,
the watchdog's 60 s and all four waits end after 103 s. `test_systemd_gives_a_stuck_daemon_up_before_its_jobs_are_ended` holds the sum.

## The time-outs alone did not help

Under systemd 252 in the guest, the watchdog's case still failed: each new daemon waited for the old one's lock. The watchdog sends SIGABRT. For a signal that dumps core, the kernel first waits until every other
thread has stopped, and only then looks at `LimitCORE=0`. So the main thread slept in `vfs_coredump` for as long as the server hung, beyond the reach of SIGKILL, and the holder never heard of a death.
The tests had always used SIGKILL.

| Way | Verdict |
|---|---|
| `WatchdogSignal=SIGKILL` | It leaves real crashes. |
| Make the daemon undumpable | By reading, a thread that takes a user's identity undoes that where `suid_dumpable` is 2. |
| **Under systemd with no cores allowed, a handler exits with 128 plus the signal** | Built. A stack overflow, or a site that allows cores, still meets the wait. |

Tests: `test_a_process_dies_in_the_place_of_a_daemon_that_cannot_exit`, and in the guest `test_a_job_outlasts_a_daemon_that_a_hung_server_keeps_from_exiting`.
There the next daemon answered 95 s after the old one had hung, and 63 s after `systemctl restart`, in one emulated run each. The other job went on.

## The `extern` step has no variables

With `PrologFlags=contain`, each job has a step without an environment. The plugin took the missing partition as a reason to ask the controller, so every job of every partition cost one `squeue` on each node.
Test: `test_a_job_of_another_partition_costs_the_controller_no_question`.

Each later `srun` of a paged job still asks. Its environment has the grant, but [a user can change that](../bugs/variables-escape-the-grant.md).
