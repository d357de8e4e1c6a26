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

It stays root for that second, and for good without `/proc` or under the program's own filter. `test_no_thread_stays_root_after_a_raw_setuid[True]` is expected to fail. These ways to close it were weighed:

| Way | Why not |
|---|---|
| The thread gives root up at its start | A change of user makes the whole process undumpable, and lets that other user signal it. Without capabilities, user 0 still owns the system's files. |
| A filter refuses the raw call | Static children inherit it, and a program that ignores the error stays root altogether. |
| A filter reports the call to the agent | A thread can have one listener, which runners and container runtimes need. A static child would get ENOSYS once the agent has gone. |

## Giving root up at the start: tried, and not kept

The bug stays open. The first way above was built in 13 lines for 0.6.0, since root's paged processes are now undumpable anyway.
Once attached, and after opening `pagemap` and its other files in `/proc`, root's agent thread took user and group 61999, with no groups and no capabilities.
An errand opens seals and connects to the node with its thread's identity, so the program's own thread started it, in place of the agent's.

Of 119 cases of the agent's and the runners' system tests that began, 12 failed, and all 12 passed without the change. Two more had not ended after 100 s:
`test_no_thread_stays_root_after_a_raw_setuid[False]` and `test_a_program_stays_as_dumpable_as_it_has_chosen[1]`. The restart tests were not run with it. The causes below come from reading, and were not traced.

| What broke | Likely cause |
|---|---|
| `test_the_stacks_of_finished_threads_leave`: a correct job was ended with 125 | The thread opens other threads' files in `/proc` as they come and go, so it cannot open them first. They are root's. |
| Nine cases of `test_core_files.py`. A process that fits left no core, and `prlimit` from outside gave EPERM. | The change of user makes a process undumpable before any page has left. The kernel also judges `prlimit` by one thread's ids. |
| `test_a_close_takes_effect_beside_anothers_hooks[mmap]`: a closed file stayed open | The errand shared the program's descriptors until it had made a table of its own. |
| `test_the_agents_thread_follows_each_change_of_user` | Without capabilities, the thread cannot take the program's later identity. That test would go with the old mechanism. |

The process cannot simply be made dumpable again. All such threads would have one user, so one that a program has taken over could then write to the memory of root's other jobs. It could kill them in any case.
So this way also needs an account for each process, or a filter on the thread, and the node must read `/proc` for it.
