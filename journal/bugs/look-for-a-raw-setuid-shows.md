# The look for a raw `setuid` shows in the program

The tester of the agent's fixes found it. It came with [that look](thread-keeps-root.md), and 0.4.0 does not have it.

| How it showed | Cause |
|---|---|
| A program that made itself dumpable after a raw `setuid` was undumpable a second later, and could not open `/proc/self/environ`. | Any thread's change of user resets that flag for the whole process. |
| A program of any user died of SIGSYS under an inherited filter against `capget` or `clock_gettime`, which it never called. | The agent's thread made both calls in each attached process. |
| A program of root died of it in 22 of 120 runs, when it gave all threads a filter against `getdents64` just as the agent woke. | The hook did not wait for a look that had begun. |

**Fix.** The thread puts the flag back after its change. It takes its capabilities from `/proc` and the time from the vDSO. The hook of a new filter waits for a look to end.

The flag is still wrong for the moment of the change. A process with capabilities still needs `open`, `openat` and `getdents64` under a filter that no hook has seen.

**Test.** `test_raw_changes_of_user.py` failed for the first two. The third has no test.
