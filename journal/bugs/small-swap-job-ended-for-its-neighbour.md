# Small swap job ended for its neighbour

`small-swap-job-ended-for-its-neighbour` was found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** A job under kernel swap that uses 4 MB of its `--memory 32M` is ended, because another job in its cgroup uses 120 MB.

Two static programs run in one cgroup with a limit, as two commands of one Slurm script do. Both fit, and nothing is swapped. After 20 s the small one ends with status 125: "it is over its share, and no more of it can be swapped out".

Both should finish. Only a job that is over its share may be ended.

**Cause,** from reading the code of 0.4.0: in a borrowed cgroup each job counts for an equal part of the whole usage (src/swap/job_cgroup.cc:32), but src/swap/job.cc:72 compares that part with the job's own limit. Half of 124 MB is over 32 MB, though the cgroup is far below its memory.high, which is the sum. So the kernel swaps nothing, and that passes for a stall.

**Fix.** In a shared cgroup, a job stalls only while the cgroup is also over the sum of its jobs' limits.

**Test.** `test_a_small_job_is_not_ended_for_its_neighbours_memory` in the guest.
