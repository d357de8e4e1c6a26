# The agent's thread stayed root after `setuid`

Found by the review of 0.2.0.

**How it showed.** A program that had dropped root still had one thread with user 0 and all capabilities, whose stack the others could write.

**Cause.** The kernel keeps these for each thread, and the C library changes them only in the threads that it knows.

**Fix.** After each call that changes a user, a group or the capabilities, the hook writes down what its thread now has, and waits until
the agent's thread has the same. The node wakes that thread.

**Test.** `test_the_agents_thread_follows_each_change_of_user` in `test_hooks.py`. It fails on 0.2.0.

**Cost.** In an attached process each such call takes a round trip to the node, and waits while the daemon is away.

**Rejected.** Repeating the same system call in that thread. A program that keeps its capabilities through `setuid`, and changes its group
afterwards, would have left the thread with group 0.

**KS9, partly fixed.** After a raw `setuid`, the agent's thread stayed root for good, with a stack that the program can write. While it has any capability, it now looks once a second whether a thread of the program still has all of them.
If none has, it ends its helpers and runners, and takes the ids and capabilities of the first. `test_no_thread_stays_root_after_a_raw_setuid[False]` shows that.

It stays root for that second, and for good without `/proc` or under the program's own filter. `test_no_thread_stays_root_after_a_raw_setuid[True]` is expected to fail. These ways to close it were weighed, and not built:

| Way | Why not |
|---|---|
| The thread gives root up at its start | A change of user makes the whole process undumpable, and lets that other user signal it. Without capabilities, user 0 still owns the system's files. |
| A filter refuses the raw call | Static children inherit it, and a program that ignores the error stays root altogether. |
| A filter reports the call to the agent | A thread can have one listener, which runners and container runtimes need. A static child would get ENOSYS once the agent has gone. |
