# A write after the mapper ends the job

**Gone,** with the check that caused it: [no index is left to the kernel](../decisions/checked-copies.md).

Found by the tester of reads, in the [check of sealed indexes that fit](fitting-index-shows-changes.md). Release 0.4.0 has no such check.

**Open.** A job is ended if such an index is rewritten in place just after its last mapping has gone, although it has seen no new byte.

- The node looks at the file when it hears of the mapper's exit. `./mapper; echo x >index` was ended in 1 run of 8 on a very busy machine, and in none with `cp` as the writer. A stalled daemon widens the gap, and so does one that is away: the next cannot tell a write after the exit from one before it.
- After `chmod` or `touch`, the comparison starts at `munmap`, and runs while the job goes on. A write during that pass counts too.

**Why it stays.** The kernel tells neither when a process's memory went nor when a file was first written, so the node cannot order the two. Passing over a mapper that is dead would give status 0 to one that read new bytes and exited.
Having `exit` and `munmap` wait for the node's verdict would hold every such process while the daemon is away, and miss `_exit`. A job's own writer could first ask the node to catch up. But a round trip is not enough, since the node finds a dead memory by a timer, and every open for writing would have to look for a seal.
One epoll set with the mappers' pidfds and an inotify instance would keep the two events in order through a stall. It needs a pidfd for each forked child, and misses stores through a mapping. Neither was built. Replace an index by renaming.

**Test.**
