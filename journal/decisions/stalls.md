# A call that meets a job's lock stalls that process alone

**Result.** Another thread makes each call that a job's mapping lock could hold up. If it sticks, only that process is *stalled*. Each hand-over costs about 5.5 µs.

**Partly replaced.** The workers and the turnstile [have gone](serving-threads.md).

**Problem.** [The loop waited for jobs' mapping locks](../bugs/daemon-waits-for-mapping-lock.md). Nearly every call on a userfaultfd can take that lock, none can be told not to wait, and SIGKILL does not end the wait.

| Option | Verdict |
|---|---|
| A handshake with the hooks | Built earlier. It deadlocked, since its flag could be set while the lock was free. |
| Look whether the lock is free, then call | A job can take it in between. |
| A thread for each process, and callbacks everywhere | Twenty places act on an answer at once, and each call would wake another core. |
| Call on the loop, and let another thread take the loop's stack over if the call sticks | Not built. It would cost nothing, but the loop has thread-local state, a timer aimed at its thread, and children that watch that thread. |
| **Another thread makes the call, and the caller waits unless that one is held up** | Chosen (`MappingLock`). |

## How it works

The loop and each worker have a caller, which they keep on their own core. After 1 ms they look at it. If it sleeps, or goes on to spin for 5 ms, it is left behind and the process is *stalled*. One that only waits for a core is waited for, so a busy machine makes no stalls.
Workers therefore never stick, and the one turnstile could stay.

A late call must be no different from a slow one. So during a stall no message is read, no change applied, no eviction ordered and no fault served. At its end the late result is taken in first (`Loader::after_stall`), and all threads are woken.

| Trap | Answer |
|---|---|
| Late zeros could land in a page that has been evicted meanwhile. | No orders during a stall |
| A late mapping of an image could meet a hole that a reader has filled with zeros. | `Image::keep_while` |
| A process could keep its lock so busy that every call is late, and get nowhere. | A late change is not repeated, and a late answer is kept for 100 ms, or until an event. |
| Other jobs would wait for its victims or its reservation. | After a second it is parked, as with a silent agent. |
| `watches_as_one` said yes while the kernel was busy, which relied on that lasting. | It gives nothing then. |
| A call outlives its daemon, and could land under the next. | Its thread's name has the userfaultfd's inode. The next daemon keeps that process stalled while the thread exists. Having the holder wait for it would end all jobs for one. |
| `kcmp`, `stat` and others in `/proc` can, by reading, wait for a process that is in `exec`, even a stranger. | They go the same way, with 100 ms of patience. |

`has_event` needs no caller. With an empty range the kernel looks for an event and then refuses, before it takes any lock.

## Cost

A hand-over takes 5.3 to 5.7 µs of CPU, in a loop of 50,000 on a busy machine. A fault has one to four, and the page is copied once more.
With three runnable threads for each core, `pagelend-access sequential 128 1 2` on nodes of 64 MB made about 40% fewer quick accesses, in each of two pairs of runs. It was not timed on an idle machine.

A daemon that can start no thread makes the call itself, and can then wait as before.
