# Runners take last tasks

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** Under cgroup v1, runners use up a job's pids.max, so the program's own pthread_create fails.

What happens: with default options, a job whose cgroup has room for all of its threads, for pagelend's own tasks and for three more, probes a table with four threads and then starts 20 others. Each runner has taken two tasks, so some fail.

What should: a job whose cgroup has room for fewer than 1,024 more tasks gets no scouts (docs/run-ahead.md). The control has `--scouts off`.

**Cause,** from reading the code of 0.4.0: share_cpu_cgroups (src/ahead/scout/cgroups.cc:33-38) looks for pids.max only in the cgroups of the processor controllers, and only in those that the daemon is not in itself. Under v1 `pids` is another hierarchy.

**Fix.** A scout asks the process's `pids` cgroups by the same code as evicting threads do.

**Cost.** A job that shares a nearly full cgroup with its daemon now goes without scouts too.

**Test.** `test_it_takes_none_of_a_cgroups_last_tasks` failed before. The reproducer is `runners-take-last-tasks`.
