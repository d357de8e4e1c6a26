# A suspended job read a file's old bytes

Found by a tester of operations. All of a job's processes were stopped, its daemon was away, and a writer waited out the lease. Only the keeper ended such
a job in time, and it had been stopped too. Once continued, the job printed an old byte before it was ended.

The holder now looks at each lease once a second, in `/proc/self/fdinfo`, which asks no file server. It kills the job's processes when a writer has waited for 30 s.
`test_a_suspended_job_is_dead_before_its_file_can_be_written` shows it, and takes that long.

A second tester found three faults of that fix, and each has a test beside the first.

| How it showed | Fix |
|---|---|
| A daemon came 28 s into the writer's wait, and counted its 20 s anew. A frozen job printed the old byte, and exited with 0. | The writer's arrival is kept as the position of the lease's descriptor, which outlives daemons and needs no new record. No daemon waits beyond 40 s from then. |
| `restart_wait` passed, and the holder left without killing a suspended job. | It kills those with leases as it leaves. |
| A command that had finished got status 125. | Its status stands, as for any other job that is given up. |

Its fixer found two more cases by reading.

| Nobody acted while | Fix | Test |
|---|---|---|
| The daemon was alive, but stalled for 45 s | Its loop gives the holder a pulse each second. After three missed ones the holder reads the records, and looks at the leases. `cluster pause` spares the holder, as it spares the writer. | `test_a_paused_nodes_job_is_dead_before_its_file_can_be_written` |
| The daemon had gone with `restart_wait = "0"`, and so without a holder. An orderly stop even gave the leases up at once. | Every daemon has one, and leaves its jobs to it. | `test_a_suspended_job_with_a_paged_file_is_killed_when_no_daemon_comes` |

**Cost.** An idle daemon and its holder each wake once a second. With `"0"`, the records are shared memory too, which made no difference
when it was measured. The benchmark that compared the two has gone.

**Rejected.** Having the kernel kill a process whenever its lifeline closes would need no holder. But the node also closes that at an `exec`, and the
signal could reach the new program. A lease can send SIGCONT to the keeper, but that does not thaw a cgroup.

**A thawed job was ended too soon.** A tester of the node froze a job for 28 s, and a writer came in the last of them. The keeper counted from its own last look, and
ended the job. The daemon now notes the writer's arrival on the keeper's descriptor too. Without that note, as under a stalled daemon, the keeper counts as before.
`test_a_keeper_that_was_suspended_counts_from_the_writers_arrival` shows it.

**Still open, by reading.** Nobody acts for a suspended job if the holder has been killed or stopped along with the daemon. The holder cannot kill a child that has no agent.
