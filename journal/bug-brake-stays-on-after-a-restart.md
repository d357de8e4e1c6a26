# Brake stays on after a restart

**Open.** Found by the tester of the site's tools. Runs that showed it: 4 of 5, control 0 of 3. The one pass ran beside a `swap off`, which resets every cgroup..

**How it showed.** A job that is cancelled while the daemon restarts leaves its cgroup's memory.high lowered for good.

The cgroup has a limit of 200M, like a Slurm job or a user's slice. Its only paged job is killed between two daemons. The next daemon runs, and the node has no job. A plain program of 196 MB in that cgroup, which fits the limit, is then throttled by the kernel.

The node lowers memory.high only "meanwhile" (docs/jobs.md), and programs that it did not start "need no protection from it" (docs/site.md).

**Cause,** from reading the code of 0.4.0: only Brake's destructor restores the setting (src/heap/limits/brake.cc:20), and a daemon that leaves jobs behind runs none. The holder exits when its last job has gone (src/restart/holder/holder.cc:264), so the next daemon never hears of the cgroup. The same follows when `restart_wait` passes.

**A possible fix,** not yet tried: let the holder restore the brakes of the jobs that it gives up, since the records have their cgroups. Or sweep the cgroups for the mark at each start.

It runs in the guest of tests/kernel/boot.sh. With CONTROL=1 the job is killed before the restart.

**Test.** `tests/bugs/site/brake-stays-on-after-a-restart.py` is expected to fail.
