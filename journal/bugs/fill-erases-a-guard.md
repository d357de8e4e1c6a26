# The node fills a page of the heap, and erases its guard

**Fixed.** A job's `MADV_GUARD_INSTALL` now gives EINVAL, whichever way it is called. In 0.5.0 an access that should fault could succeed. That took Linux 6.13 or later, and a program that calls `MADV_GUARD_INSTALL`.

**How it shows.** A program puts a guard into its heap and reads a file across it. In a third of the runs on a busy machine, the read does not stop at the guard.

**Cause,** by reading. The node takes a guard for a discard, after which the pages count as untouched. When first touches walk towards them, it fills a run of pages with zeros, and the kernel lets that replace a guard's marker.

| Option | Verdict |
|---|---|
| **Refuse the advice in the hook, as the filter does for raw calls and the agent for rings** | Taken. No guard exists, so no fork, move, replacement or restart has to keep one. Every kernel before 6.13 answers so, and programs then use `mprotect`. |
| Make the guard by `mprotect(PROT_NONE)` | It was once used for indexes. A later `mprotect` [lifted it](guard-spins-in-a-lone-child.md), which is a wrong answer too, and `MADV_GUARD_REMOVE` would have to know the earlier protection. |
| Have the node remember guards | A new state of half a page, which forks, moves and the next daemon would all have to keep. Not built. |
| Refuse it only in memory that is paged | Any anonymous memory may be paged later, and a program that has probed once counts on the answer. |

**Cost.** A program that needs such guards, and has no other way, fails with EINVAL. A guard by `mprotect` takes two mappings.

**Tests.** `test_a_guard_is_refused_as_by_an_older_kernel`, and the last case of `test_a_read_stops_where_its_buffer_cannot_be_written`.
