# Suspending a Slurm job can kill it

**Fixed.** Found by the tester of clients. It breaks M3 and L1 under cgroup v1, where `proctrack/cgroup` suspends a job by freezing it.

**How it shows.** A batch job of 200 MB has 150 to 220 MiB of paged heap, and fills 70 to 90 MiB of shared memory once. The only fault is `scontrol suspend` for 10 s.

| The memory is filled | Result |
|---|---|
| Just after `scontrol resume` | The kernel kills the job, which ends as OUT_OF_MEMORY. That hit 3 of 8 jobs, and none of 4 that were not suspended. |
| Just before the freeze | The node ends the suspended job 5 s later: "its cgroup is over its memory limit, and no more of it can be evicted". |

**Cause.** [`Lift`](neighbour-gets-job-killed.md) takes a frozen job for one that will never give memory up. A process whose agent is silent for 5 s is parked, and its pages no longer count as evictable,
so Slurm's own limit comes back. It is lifted again only after the agent has answered. And the 5 s for which a cgroup may stay over that limit run on while it is frozen.

**Fix.** Parked pages count for the lift, as they do [on a full disk](full-disk-ends-a-lifted-job.md). The 5 s start anew while a process of the cgroup is in a frozen cgroup of v1's freezer, which the node looks up once a second.
They also start anew when the cgroup uses less than before, since pages that were parked come back to the count in slices.

**Cost.** A job that is suspended while it is over its limit stays there, by at most its paged memory, until it is resumed.

**Tests.** `test_suspension_under_a_lift.py` stops the daemon to widen each moment. The figures above took no such help.
