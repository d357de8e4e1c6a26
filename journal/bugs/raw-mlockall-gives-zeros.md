# After a raw `mlockall`, a mapped file read as zeros

**How it showed.** A tester of the core had a Go program call `syscall.Mlockall`, and then map an index through the C library. It read nothing but zeros, with status 0, every time.

**Cause.** The kernel refuses `MADV_DONTNEED` on locked memory, and the agent did not look at the result.

| What was locked | What happened | Now |
|---|---|---|
| The doorbell, by `MCL_CURRENT` or by `mlock` of every mapping | It was never emptied again. So no call reached the node, and each gave the last one's result. | It is emptied by `MADV_DONTNEED_LOCKED`. A call starts with a result that no answer has, and the process ends with a message if that is still there. |
| A file's stand-in, by `MCL_FUTURE` | The kernel filled it with zeros, which were moved into place. | It is made without access, and unlocked before it gets any. It is placed only if it could be emptied. |
| The staging area | No page could leave. | The agent unlocks it before a batch. |

What such a call has locked of the program's own memory stays resident, as that call asks. A file that is mapped later is paged, as it is after the C library's `mlockall`.

**Tests.** Those of `test_locked_agent.py`. The six that must pass failed without the fix.

**Cost.** Two more system calls for each paged mapping of a file, and one for each batch.

A program's own seccomp filter that fails `madvise` gave the same zeros. This fix [ended such a process](own-seccomp-filter.md#a-filter-that-fails-madvise) at first.
