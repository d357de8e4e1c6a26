# The daemon knew processes by bare pids

First found by the review of 0.2.0.

| How it showed | Cause | Test |
|---|---|---|
| The daemon stopped another user's process, which had the pid that once connected for a job | Only some uses of the pid checked its owner | `test_the_node_stops_no_process_of_another_user` |
| `PR_SET_DUMPABLE` ended a job at its next write to a shared heap | The check went by the owner of `/proc/PID/mem` | `undumpable_sharer` |
| Killing a worker ended its job, if the node was reading its `smaps` | A short read passed for a refusal | `sharers_die_during_holds` |
| So did a worker that took over 100 ms to die | Memory that outlived its agent passed for a child's | `test_a_process_that_is_slow_to_die_ends_no_job` |
| So did a process that exited during a restart | One failed read of `pagemap` was final | `test_memory_outlives_a_process_that_dies_between_daemons` |

Each test fails on 0.2.0.

**Fix.** `ProcessHandle` has the pidfd of the agent's connection (`SO_PEERPIDFD`) and its user. `/proc` is read through the agent's
thread, and a result counts only if that thread still has its memory afterwards. The thread ends only with the process or its
program, so this also covers `exec`, which a pidfd does not show. Scouts get the pidfd too.

A process is its user's if the user owns its `mem`. An undumpable one is if it has the user's ids, or is in a user namespace
of theirs, and did not start with `AT_SECURE`. The ids alone would not do: a setgid program, or one with file capabilities, has
them too, and the node writes stubs into a process.

Memory that outlives its agent ends the job only if another process is found to map the agent's control block. The first idea
was to ask whether the process is still dying. But any reader of `/proc` keeps memory alive too, the node's own included.

That fix first took the user from the connection, which has the effective one. A tester of the core found that a worker which root had forked under
`seteuid` then counted as nobody's: its heap was not paged, and giving a file back ended its job. The handle now passes to the job's user if that
is one of the process's ids (`test_a_worker_that_is_forked_as_another_user_is_still_the_jobs`).

**Cost.** Each look at a process reads one or two more small files. That was not timed. The search for a sharer reads every
process's `maps`, but only where the job would have been ended before.

**What is left.** A job's CPU time and its locked bytes are still read by pid. Both are public, and a wrong one changes no memory.
