# A raw unmap passed for the agent's own

**Fixed.** The guess of KW30 is gone. If the agent sleeps for 3 s in a replacement and `wchan` does not show where, the job is ended with that cause.
That can end a correct job, but only under an ordinary user's daemon with an undumpable program, or on a kernel without symbols, and only when a part of an index goes back.
The wait is that long because `wchan` is also empty for a sleeper that the scheduler has not yet taken off its queue. The test is `test_so_it_does_if_nothing_shows_where_the_agent_sleeps`. The rest is the history.

**The bug.** The agent gives a file back by `mmap` over the paged mapping. If a raw call replaced that mapping just before, the agent's call caused no event, and the node heard the one unmap that it expected.
The program then read the file's bytes in its own fresh memory. [Cutting each mapping at a secret page](../decisions/decide-in-mmap.md) made that unlikely for large mappings, and did nothing for one of 4 KiB.

| Option | Verdict |
|---|---|
| Give a mapping back before a hook leaves a small rest | Not built. It moves the threshold, and a rest of n pages is still guessed once in n. |
| End the job when a small rest must go back | Not built. It ends correct programs. |
| The node reads once `maps` shows the file and the agent sleeps in `mmap` | Not built. It reads all mappings for each one, and a process may have 8,192. |
| **The agent keeps its turn during `mmap`, and the node ends that turn when `wchan` shows the wait for an event** | Built. The secret cut is gone. |

**Why it is exact.** The node reads nothing during the agent's turn. So the agent's call either waits for its own event until the node has seen that, or returns with no mark on its order, and then the mapping had gone.
An unmap that touches a claimed order without the mark is a raw call's. Its thread waits in the kernel until the node has read that event, and the node then ends the job.
The mark is in the control memory, so it also serves the next daemon.

**Cost.** One look at `/proc` and about 100 µs for each mapping, by estimate. A tracer that stops the agent inside that call now holds up the process's faults, as it does during a move.

**Limit.** A daemon that may not inspect the agent, or a kernel without symbols, shows no `wchan`. The node then takes an uninterruptible sleep after 100 ms for that wait, so as not to hang.

**Test.** `test_a_raw_unmap_that_meets_a_replacement_ends_the_job` has lost its expected failure. Its case in which the agent has begun now needs a mapping that advice has divided, since one call replaces all of any other.

**KW30, fixed.** Without `wchan`, a raw unmap could pass for the agent's, and fresh memory showed a file's bytes. The guess is now checked. Reading an event wakes its thread at once, so if the agent is still in the same sleep after the read, the event was another's, and the job is ended.
`test_so_it_does_if_nothing_shows_where_the_agent_sleeps` hides `wchan` and freezes the agent before its `mmap`. Its program went on with the wrong memory before.
By the code, a wrong guess still passes if that other sleep ends between the guess and the check, which are one turn of the loop apart, or if the daemon dies there.
Ending the job at every guess was not built: under an ordinary user's daemon it would end every undumpable program whose file goes back. Nor was asking that no other thread sleeps in the same way, since one that faults inside a system call does.

**Test of what remains.** The case `ends at the guess` of that test stops the daemon before its read, and thaws the agent there.
