# Scouts used up a job's limit of tasks

**How it showed.** A tester of the core ran ten threads under `pids.max` of 20, with cgroup v2. Nearly every further `pthread_create` failed.

**Cause.** A scout joins the job's cgroup for its processor time, and under v2 that is also where tasks are counted.

**Fix.** A scout ends at once if that cgroup, or one above it, has room for fewer than 1,024 more. Nearly every unit has some limit, so refusing all would end run-ahead.

**Test.** `test_scouts_take_none_of_a_jobs_last_tasks` in `tests/kernel/test_cgroups.py`.

**Cost.** Such a job has no run-ahead. One that starts over a thousand tasks while it has scouts still has that many fewer, as it has for [the agent's threads](process-limit.md).
