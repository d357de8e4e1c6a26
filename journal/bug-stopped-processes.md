# A stopped process kept its memory

Found by the review of 0.2.0.

**How it showed.** Stopped jobs held 460 MiB on a node of 256, and `status` showed no excess. After a restart a stopped job kept
nearly the whole node. Under a cap, a job hung when one of its processes was stopped and another needed a page, as with gdb.

**Cause.** Only the agent's thread can evict, and it stops with its process. The node then stopped counting what exceeded half of its
memory. Nothing did so for a cap.

**Fix.** A thread that is traced can be resumed while its process is stopped. So when a stopped process has work for its agent, the
node seizes that thread and lets it run alone (`LoneThread`). The kernel stops it again when its tracer ends.

That is impossible if a debugger has the thread, in a frozen cgroup, or if a stopped thread holds the lock that eviction needs.
The node then chooses progress. The job's other processes may have an eighth of its cap beyond that cap, and the node counts
at most half of its memory for such processes. Both show as an excess.

**Tests.** `test_stopped_jobs.py`. On 0.2.0 the stopped job keeps its pages, with and without a restart, and `debugged_worker`
hangs. `stopped_worker` is a race there, and passed in both runs.

**Cost.** The first eviction from a stopped process waits 10 ms. A debugger cannot attach to the agent's thread while the node runs it, and for half
a second more.

**Rejected.** Starting the agent's thread with `CLONE_UNTRACED`, which should hide it from gdb. It would hide it from `strace -f` too, by which
tests inject faults. It was not tried.

## Still open

The last check of the promises stopped a job three times, and once it kept its pages: the node had 355 MiB of 256 for 2.7 s, and neither job's report had an excess. A stopped thread may have held
the lock that eviction needs. That has not been traced, no fix has been tried, and no test shows it yet.
