# A thread that was cancelled in a stub skipped its destructors

**How it showed.** A tester cancelled threads of a static C++ program while they called `sem_timedwait` with a time that had passed. 12 of 3,000 ended without running their destructor, in silence. A lock guard would have stayed locked.

**Cause.** glibc before 2.41 allows cancelling at any instruction around a call that is a cancellation point. The futex's [site](../decisions/static-programs.md#finding-the-sites) was diverted, so for a few nanoseconds the thread was in a stub or in the agent.
The program's unwinder has tables for neither, takes that for the end of the stack, and glibc then ends the thread. The only cancellation points that were left alone were those of musl and of later glibc, known by their first bytes.
The test of cancelling had a thread that slept in `pause`, which has no hook.

| Option | Verdict |
|---|---|
| Register tables for the stubs | A stripped program does not say where its `__register_frame` is. |
| Divert no futex | Mutexes that inherit priority need the hook. |
| **Leave a futex or `ioctl` alone between calls of two neighbouring functions** | That is how such a point looks, and none of them takes a mutex. It rests on the layout of glibc, and was checked with 2.17, 2.28, 2.34 and 2.36. |

**Test.** `test_a_cancelled_thread_runs_its_destructors[waiting]`.

## Asynchronous cancelling

That left a program that turns asynchronous cancelling on, and then calls `madvise` or the like. POSIX does not allow it, but it works without pagelend, and here it lost its destructors in silence.

| Option | Verdict |
|---|---|
| Show the handler the registers of the site | If it returns, as for a deferred cancel, the thread goes on from a state that it was never in. |
| End the job | It would end C programs too, which have no destructors to lose. |
| Send the signal again a little later | A hook blocks signals, so in a loop of hooked calls it would always come in the same place. |
| **That, but finish the hook's return for the thread if it is in that place** | Chosen. The registers there are all in the hook's frame, so the result is exact. |

The agent's handler stands before glibc's for signal 32, and jumps there without a frame. Anywhere else in a stub or the agent it sets a timer of 1 ms, whose signal it passes off as the first.
So a wait for a mutex that inherits priority can no longer be cancelled. The program's own handlers are not wrapped: `pthread_exit` in one still skips destructors, and POSIX does not allow that either.
Nor does it allow `execve` there. That hook opens the signals inside the agent, so a thread that only repeats a failing one is seldom met elsewhere: 100 cancels took over a minute.

**Test.** `test_a_cancelled_thread_runs_its_destructors[anywhere]`.
