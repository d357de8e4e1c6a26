# Runners take last tasks

**Open.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** Under cgroup v1, runners use up a job's pids.max, so the program's own pthread_create fails.

What happens: with default options, a job whose cgroup has room for all of its threads, for pagelend's own tasks and for three more, probes a table with four threads and then starts 20 others. Each runner has taken two tasks, so some fail.

What should: a job whose cgroup has room for fewer than 1,024 more tasks gets no scouts (docs/run-ahead.md). The control has `--scouts off`.

**Cause,** from reading the code of 0.4.0: share_cpu_cgroups (src/ahead/scout/cgroups.cc:33-38) looks for pids.max only in the cgroups of the processor controllers, and only in those that the daemon is not in itself. Under v1 `pids` is another hierarchy.

**A possible fix,** not yet tried: ask has_plenty_of_tasks (src/os/task_limits.h:27) before a runner is started, as is done for evicting threads.

**Test.** `tests/bugs/ahead/runners-take-last-tasks.py` is expected to fail.
