# A suspended job read a file's old bytes

Found by a tester of operations. All of a job's processes were stopped, its daemon was away, and a writer waited out the lease. Only the keeper ended such
a job in time, and it had been stopped too. Once continued, the job printed an old byte before it was ended.

The holder now looks at each lease once a second, in `/proc/self/fdinfo`, which asks no file server. It kills the job's processes when a writer has waited for 30 s, or
for 20 s if that was already there when the daemon went. `test_a_suspended_job_is_dead_before_its_file_can_be_written` shows it, and takes those 20 s.

A second tester found three faults of that fix, and each has a test beside the first.

| How it showed | Fix |
|---|---|
| A daemon came 28 s into the writer's wait, and counted its 20 s anew. A frozen job printed the old byte, and exited with 0. | The writer's arrival is kept as the position of the lease's descriptor, which outlives daemons and needs no new record. No daemon waits beyond 40 s from then. |
| `restart_wait` passed, and the holder left without killing a suspended job. | It kills those with leases as it leaves. |
| A command that had finished got status 125. | Its status stands, as for any other job that is given up. |

**Still open, by reading.** Nobody acts for a suspended job while its daemon is alive but stalled for 45 s, or has crashed without a holder. The holder cannot kill a child that has no agent.
