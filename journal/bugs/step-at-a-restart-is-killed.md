# A step that started during a restart ran unpaged

Found by the tester of Slurm: `step-at-a-restart-is-killed`. The kernel then killed it within its grant.

**Cause.** `--or-unpaged` first asked the admin socket, which the holder does not keep. After that question it had no deadline at all, which was KH9.

**Fix.** It waits on the socket for jobs, and counts only the time in which there is a daemon that does not answer. A task with a grant waits for `restart_wait` even if nobody listens.

**Cost.** On a node that stays down, such a task starts two minutes later. Without `--or-unpaged`, a job still waits for as long as its node is paused, and then runs.

**Tests.** `test_a_task_waits_for_the_next_daemon`, and `test_a_task_runs_once_and_unpaged` for the deadline.
