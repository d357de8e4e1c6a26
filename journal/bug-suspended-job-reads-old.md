# A suspended job read a file's old bytes

Found by a tester of operations. All of a job's processes were stopped, its daemon was away, and a writer waited out the lease. Only the keeper ended such
a job in time, and it had been stopped too. Once continued, the job printed an old byte before it was ended.

The holder now looks at each lease once a second, in `/proc/self/fdinfo`, which asks no file server. It kills the job's processes when a writer has waited for 30 s, or
for 20 s if that was already there when the daemon went. `test_a_suspended_job_is_dead_before_its_file_can_be_written` shows it, and takes those 20 s.

**Still open, by reading.** Nobody acts for a suspended job while its daemon is alive but stalled for 45 s, and the holder cannot kill a child that has no agent.
