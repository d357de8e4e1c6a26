# An index's bytes come through shared memory

**Result.** A reader of an index keeps no descriptor and gets no thread. It has a mapping with 32 lanes, and wakes its node by a futex. That closes [the lowest number](../bugs/malloc-takes-a-descriptor.md), [the stolen socket](../bugs/two-streams-one-number.md) and [the race at the end](../bugs/read-at-the-end-moves-anothers-seek.md). Reads are as fast as before.

## The problem

Each reading thread had a socket in the program's table, under a high number. No call takes a descriptor by anything but its number, so the program could replace one between any check and its use. And each new socket, seal or excerpt had the lowest free number for a moment.
Three rounds of fixes had added turns around 30 functions of the C library, numbers of its own for each lane, and an `fstat` before each `recv`. Each left a narrower race.

## Options

| Option | For | Against |
|---|---|---|
| Attach the process when it opens an index, and use the doorbell of its userfaultfd | The doorbell is there, and outlasts a daemon. | The process gets the agent's thread, so `unshare(CLONE_NEWUSER)` fails after any read of an index. It has one call at a time, under the lock of all memory hooks, so one hung server would stop `malloc`. That wait has no deadline. A mount has no such doorbell. |
| Keep the sockets on a thread with a table of its own | Little new code | The same thread, and two more wake-ups for each read |
| A small userfaultfd as the bell | The loop can poll it. | A discard and a fault for each request, and no deadline |
| **A futex in shared memory, and a thread in the daemon that waits for it** | It needs neither descriptor nor thread in the job, has deadlines, and suits the mount too. | One thread for each job that reads, so a user has at most 512 such jobs. One more wake-up for each request. |

Only the last was built.

## What a socket had given for free

| Need | Now |
|---|---|
| The reader learns that the daemon has died | The bell's thread has a robust futex in the job's page, which the kernel marks. |
| The node learns that the reader has gone | A pidfd tells of its exit, and the next program's first message tells of `exec`. A static program after `exec` leaves its indexes open at the node until it ends. A mount keeps its connection. |
| Files are shown to the node | On a connection for the purpose. Inside the program's `open` the caller makes it. Otherwise a process with several threads has it made [apart](../bugs/malloc-takes-a-descriptor.md). |
| EFAULT for a bad buffer | The kernel's own `pread` says how much the buffer takes, and the checked bytes are copied over those. |
| The buffers' memory | Sockets' were charged to nobody. A ring is charged before it is used, and freed after one or two idle seconds. The reader checks after each copy that its bytes have not been withdrawn, and otherwise asks again. |

A new request cancels an unread one, so a seek no longer has to drain the stream. `sendfile` and `splice` had their excerpt in a memfd. It is now anonymous memory, which goes out by `write` or `vmsplice`.

## The thread apart, in containers

It took the program's descriptor by `pidfd_getfd`, for which a filter may kill, so under any filter the work ran in the program's table. It now opens the file anew through `/proc`. Where it cannot be started, [the job is ended](../bugs/no-thread-for-the-agents-files.md), and a note is dropped.

## Turns at a position

The bell's page is one for each job, so the turns lie there too, and the next daemon takes it over. One for each user was rejected: 64 jobs on one index would wait for each other's turns, and a stopped one would hold up the rest.
Letting the kernel do the last read of a file does not help. It tells where it began only if it comes up short.

## Speed

A sealed index in lenders' memory, on nine nodes of 512 MiB under the test conditions. The machine had a load of 60 to 100 on 32 cores, so only the comparison counts. Each cell has three runs in MB/s, alternating with 0.5.0.

| Reads | 0.5.0 | Now |
|---|---|---|
| 1 MiB | 633, 648, 688 | 693, 633, 756 |
| The same by 8 threads | 908, 848, 894 | 926, 886, 798 |
| 64 KiB | 561, 837, 767 | 705, 737, 762 |
| 4 KiB | 462, 345, 378 | 497, 431, 432 |

The first version gave 479 to 548 for 1 MiB, beside 854 to 950. The wrong guess was the further wake-up. So the ring grew from 256 to 512 KiB, the reader was woken once for each part, and requests grew to 16 MiB. Together that gave 543 to 606 beside 676 to 854, and a ring of 1 MiB gave no more.
The daemon's CPU time showed the cause: 85 to 104 ticks against 59 to 66. GCC had compiled `std::ranges::copy` of bytes to a loop over single ones. `memcpy` closed the gap. The three earlier changes were not measured singly, nor again after it.
