# Brake stays on after a restart

`brake-stays-on-after-a-restart` was found by the tester of the site's tools. Runs that showed it: 4 of 5, control 0 of 3. The one pass ran beside a `swap off`, which resets every cgroup..

**How it showed.** A job that is cancelled while the daemon restarts leaves its cgroup's memory.high lowered for good.

The cgroup has a limit of 200M, like a Slurm job or a user's slice. Its only paged job is killed between two daemons. The next daemon runs, and the node has no job. A plain program of 196 MB in that cgroup, which fits the limit, is then throttled by the kernel.

The node lowers memory.high only "meanwhile" (docs/jobs.md), and programs that it did not start "need no protection from it" (docs/site.md).

**Cause,** from reading the code of 0.4.0: only Brake's destructor restores the setting (src/heap/limits/brake.cc:20), and a daemon that leaves jobs behind runs none. The holder exits when its last job has gone (src/restart/holder.cc:264), so the next daemon never hears of the cgroup. The same follows when `restart_wait` passes.

**Fix.** `ChangedCgroups` notes each cgroup as a link in `run_dir` before it is changed. The last holder restores them all, and each daemon those in which it has no job. Sweeping all cgroups for the mark would also undo the work of another node on the same machine.

**Test.** `test_a_job_that_is_killed_between_two_daemons_leaves_no_brake` in the guest, and `test_the_limit_is_put_back`.
