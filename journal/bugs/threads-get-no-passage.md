# A process that changes its root while it has several threads loses its node

**Open.** It is what remains of [a wrong answer](malloc-takes-a-descriptor.md).

**How it shows.** A process with several threads calls `chroot` or `pivot_root`, or enters a mount namespace and hides the node's run directory there. That takes root's capabilities, since such a process can enter no user namespace.
Its own memory stays paged. Otherwise it fares as in [a root without `/proc`](child-in-chroot.md): the programs that it starts run unpaged, and say so, and a new mapping of an index [ends the job](cut-off-process-dies-alone.md).
Container launchers are not affected. They do this with one thread, or in a forked child.

**Cause.** The passage into a container is two descriptors in the program's table. A descriptor enters a table only at its lowest free number, on which another thread may count.

| Option | Verdict |
|---|---|
| **No passage for such a process** | Taken. |
| Open it before the first thread starts | Every program with threads would have two more descriptors and a copy of the agent. |
| Keep it in the table of the agent's thread | Children would have to fetch it through `/proc`, from a parent that may have ended. Not built. |

**Test.** The cases `chroot` and `unshare` of `test_a_thread_gets_the_lowest_number_beside_anothers` hold the numbers. `test_a_process_that_is_cut_off_ends_all_of_its_job` has such a process.
