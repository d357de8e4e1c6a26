# A stopped process kept its memory

Found by the review of 0.2.0.

**How it showed.** Stopped jobs held 460 MiB on a node of 256, and `status` showed no excess. After a restart a stopped job kept
nearly the whole node. Under a cap, a job hung when one of its processes was stopped and another needed a page, as with gdb.

**Cause.** Only the agent's thread can evict, and it stops with its process. The node then stopped counting what exceeded half of its
memory. Nothing did so for a cap.

**Fix.** A thread that is traced can be resumed while its process is stopped. So when a stopped process has work for its agent, the
node seizes that thread and lets it run alone (`LoneThread`). The kernel stops it again when its tracer ends.

That is impossible if a debugger has the thread, or in a frozen cgroup.
The node then chooses progress. The job's other processes may have an eighth of its cap beyond that cap, and the node counts
at most half of its memory for such processes. Both show as an excess.

**Tests.** `test_stopped_jobs.py`. On 0.2.0 the stopped job keeps its pages, with and without a restart, and `debugged_worker`
hangs. `stopped_worker` is a race there, and passed in both runs.

**Cost.** The first eviction from a stopped process waits 10 ms. A debugger cannot attach to the agent's thread while the node runs it, and for half
a second more.

**Rejected.** Starting the agent's thread with `CLONE_UNTRACED`, which should hide it from gdb. It would hide it from `strace -f` too, by which
tests inject faults. It was not tried.

## Stopped inside a hook

Found by the check of the promises, which stopped a job three times. Once it kept its pages, and the node had 355 MiB of 256 for 2.7 s. `status` showed that excess. The
reports did not, since neither job was over its own limit.

**Cause.** A thread had stopped as its `munmap` returned, with the lock that the agent takes for evictions. Stopping the check's program 2,839 times gave that once, with the same
excess of 115 MiB and the agent asleep on the lock.

**Fix.** A hook has that lock only while it runs on a stack of the agent's, with signals blocked. If the agent is still silent when it runs alone, the node looks for a thread on
that stack, and runs it from one system call to the next until it has left. At the latest it stops where it would unblock signals, so none of the program's code runs.

**Test.** `test_a_job_that_is_stopped_inside_munmap_is_evicted_too`, which fails without the fix.

**Cost.** Such a process's first eviction waits about 40 ms. A job that was started under 0.2.0 does not tell where that stack is, and is treated as frozen.

**Rejected.** Letting the agent go on without the lock, since the thread may be continued at any moment. Single steps, whose SIGTRAP would reset the program's handler while signals are blocked.

**KP17, open.** A debugged or frozen job keeps its pages, and the node goes over. Its agent cannot run. Expected to fail: `test_a_debugged_job_keeps_its_node_within_the_limit`. See [excess](../decisions/excess.md).
