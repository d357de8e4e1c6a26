# Jobs get a full userfaultfd

**This is a [stated limit](../docs/limits.md), and no open bug.** [stated-limits](stated-limits.md) has the verdict. See `test_an_ordinary_users_job_has_a_userfaultfd_that_serves_the_kernel`.

Found by reading the manual and journal of 0.4.0 against its promises.

**KS3.** Every job gets a userfaultfd that stalls the kernel's own accesses, whatever the sysctl says. That eases kernel exploits. Needed for system calls on evicted pages. Try a list of allowed users.

**Why this may be no bug.**
- X3 holds: a userfaultfd acts only on the memory of the process that made it, and of its children. It lets nobody read, change or stop what is another's, unless the kernel has a bug of its own.
- No other kind can keep J1. With `UFFD_USER_MODE_ONLY`, a `write` from an evicted page fails with EFAULT.
- Keeping the descriptor from the job would gain nothing. The job decides what is evicted, so it could still make the kernel wait for a disk.

The tester of launching did not agree. The kernel copies to a job's memory while it holds locks that others need, such as a shared folder's in `getdents`. A job that leaves such a fault unanswered would hold up other users without end, and with no bug in the kernel. A wait for a disk ends by itself. This is reasoned, and was not tried.
