# The look for a raw `setuid` shows in the program

The tester of the agent's fixes found it. It came with [that look](bug-thread-keeps-root.md), and 0.4.0 does not have it.

| How it showed | Cause |
|---|---|
| A program that made itself dumpable after a raw `setuid` was undumpable a second later, and could not open `/proc/self/environ`. | Any thread's change of user resets that flag for the whole process. |
| A program of any user died of SIGSYS under an inherited filter against `capget` or `clock_gettime`, which it never called. | The agent's thread made both calls in each attached process. |
| A program of root died of it in 1 of 8 runs, when it gave all threads a filter against `getdents64` just as the agent woke. | The hook did not wait for a look that had begun. |

It is open. `test_raw_changes_of_user.py` shows the first two.
