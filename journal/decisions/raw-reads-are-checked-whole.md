# Raw reads are checked whole

**Result.** A process that may read past the hooks has each index checked whole before its first such read, by the agent. A fanotify gate lost, since it does not see the descriptors that matter.

**Problem.** io_uring, AIO and a program's own `syscall` instruction read an index from its file, so [a damaged one gave wrong bytes and status 0](../bugs/reads-pass-the-seal.md).

| Option | Finding |
|---|---|
| Hook `syscall` | Kept. It serves `read`, `pread64` and their vector forms as the wrappers do. |
| Mark each open index with `FAN_ACCESS_PERM`, and hold a read until the file has matched its seal | The plan, and wrong. The node hears of an index only after the program has opened it, and Linux 6.18 decides at `open` whether a descriptor gives such events. 20,000 reads of a descriptor that was opened before the mark gave 0 events, and those of a later one 20,000, in three runs of three. A read of 4 KiB then took 15 to 16 µs in place of 0.5, for any program on the machine. |
| Find out that the process may read so, and check whole | Kept. It needs no privilege, works on servers, and no other program waits for it. |

A process counts once it makes a ring, calls `io_setup`, `aio_read` or `lio_listio`, or copies from an index by `syscall`. So does one whose executable loads a read's number and then has only moves before a `syscall` instruction.
A rough scan for that pattern flagged 10 of 1,370 programs and libraries of a Debian machine: three Go programs, BusyBox, four sanitizers, the loader and the C library.

A write after the check cannot be kept from such a reader. So the file's version is compared when it is closed, and when the process exits or runs another program. A new mtime ends the job, since the old bytes may have been put back. A new ctime alone, as from a replacement, has it checked again.

**Cost.** Such a process reads all of each index that it opens, also one that it only maps. `touch` ends it, even if the index is sealed.

**Small indexes.** Files under 256 KiB were no indexes, to spare the node. Now each `open` of a regular file looks whether a seal lies beside it, which takes two system calls, and `seal` takes all of a folder's files.
