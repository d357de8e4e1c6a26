# Jobs get a full userfaultfd

**This is a [stated limit](../../docs/limits.md), and no open bug.** [stated-limits](../decisions/stated-limits.md) has the verdict. See `test_an_ordinary_users_job_has_a_userfaultfd_that_serves_the_kernel`.

Since 0.6.0 an administrator can name `userfaultfd_group`, and the node then refuses any other user's `start`: see `test_only_root_and_the_userfaultfd_group_start_paged_jobs`.
The node looks at whoever starts a job, and not at each process, since a job of root's that becomes another user must go on being paged. A refused job does not turn to kernel swap by itself.
Before that, the only way was a closed folder around `run_dir`, which also takes volumes away.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS3.** Every job gets a userfaultfd that stalls the kernel's own accesses, whatever the sysctl says. That eases kernel exploits. Needed for system calls on evicted pages. Try a list of allowed users.

**Why this may be no bug.**
- X3 holds: a userfaultfd acts only on the memory of the process that made it, and of its children. It lets nobody read, change or stop what is another's, unless the kernel has a bug of its own.
- No other kind can keep J1. With `UFFD_USER_MODE_ONLY`, a `write` from an evicted page fails with EFAULT.
- Keeping the descriptor from the job would gain nothing. The job decides what is evicted, so it could still make the kernel wait for a disk.

The tester of launching did not agree. The kernel copies to a job's memory while it holds locks that others need, such as a shared folder's in `getdents`. A job that leaves such a fault unanswered would hold up other users without end, and with no bug in the kernel. A wait for a disk ends by itself. This is reasoned, and was not tried.
