# A `chmod` of a mapped index hung the node's disk

Found by a tester of the core. A job had a file mapped and also read it into its heap, on XFS or by direct I/O. Somebody ran `chmod` or `ln` on the file, and every job that needed the store waited for ever.

**Cause.** The job's `read` held the inode's lock while it waited for an evicted page. `chmod` queued for that lock, and the daemon's reads of the file queued behind `chmod`. They took all of the
disk's slots and threads, so the page could not be read back. For the same reason a daemon that had stopped serving could not exit.

**Fix.** Users' files have threads of their own. Once a read of one is a second overdue, such reads hold no slot. A daemon that is told to stop starts no more of them, and serves faults until
the last has ended, or for 3 s.

**Tests.** `test_a_job_that_holds_its_files_lock_gets_its_pages`, whose two cases each hung without their part of the fix, and `ReadsThatWaitForAJobLeaveTheirSlotsToOthers`.

**Cost.** Up to 32 more threads. Beside a file server that hangs, an orderly stop takes 3 s longer, and other reads of users' files wait for that long.

**What is left.** A daemon that crashes in such a wait keeps that thread until the next one has served the job. The holder does not wait for it. But a service manager that starts the next daemon only
when the last has gone will wait, and the job may then be ended. The thread cannot be killed, so only reading from another process would cure that. It was not built.
`test_a_daemon_that_crashes_beside_such_a_job_goes_away` is expected to fail.

**KH3, open.** In 0.4.0: A crashed daemon cannot exit while it reads from a hung server or a locked file. Under systemd its jobs may be ended. The thread cannot be killed. Read in another process. Expected to fail: `test_a_daemon_that_crashes_beside_such_a_job_goes_away`. See [bug-hung-server-hangs-restart](hung-server-hangs-restart.md), [bug-crash-beside-hung-server-ends-all-jobs](crash-beside-hung-server-ends-all-jobs.md).
