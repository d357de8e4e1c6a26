# An ordinary user's cluster ends every job

**Open.** Found by the tester of the record. It breaks J2 and O7. 0.4.0 ends the same job with the same message.

**How it showed.** [The manual](../../docs/local-cluster.md) lets a user who can open `/dev/userfaultfd` start a local cluster. `cluster up` succeeds for such a user, but each job ends with status 125 and "the node cannot set up its userfaultfd". With `CAP_SYS_PTRACE` as well, the same cluster pages its jobs.

**Cause.** `BlockingUserfault::enable` asks for `UFFD_FEATURE_EVENT_FORK`, which the kernel gives only with that capability. The right to open the device does not include it.

**Why it is open.** Without that event, the child of a `fork` would read zeros for evicted pages. `cluster up`, `doctor` and the manual now name the capability, which is no fix.

**Test.** `test_a_user_who_can_open_the_device_has_jobs_paged` is expected to fail. `test_a_user_who_may_also_trace_has_jobs_paged` is its control.
