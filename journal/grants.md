# Leaving what fits with the kernel

## Problem

Every first touch and every mapping went through the daemon, so a job that never needed paging paid for it. Scattered
first touches ran at 0.6 GB/s against 5.0, 100,000 small mappings took 11.9 s against 0.9, and 16 forked workers that read
their parent's 300 MB took 58 s against 0.9, since each was charged all of it.

## How the limit holds without faults

| Option | Why not, or why |
|---|---|
| Watch each process's resident size, and take it over near the limit | A few threads fill gigabytes a second, and the daemon may be late or paused. The limit would hold only usually. |
| Grant blocks of a watched mapping as they are first touched | It splits the mapping, so a growing `mremap` fails, and each `munmap` still waits for the daemon. |
| **Reserve all that the process could write** | Chosen. The kernel already counts that, as `VmData`, and only a hook can raise it. |

The agent adds up what it maps and subtracts nothing, since only the kernel knows what an unmapping freed. When the sum
reaches the grant it reads `statm`, and it calls the node only if the true figure is that high.

The price is that a program which maps far more than it touches is paged although it fits. SPAdes maps 5.6 GB and touches
0.2. A reservation also displaces hosted pages at once, so a process that leaves over an eighth of its node unused for 2 s
is taken over if the node's guests could use the room.

A whole process changes hands, once. Paging only its largest mapping would have meant that every hook must know which
addresses are whose.

Memory that has been filled and then made read-only leaves `VmData` and keeps its pages. It is counted apart.

## Takeover

The node finds the memory in `smaps`, by the `MAP_NORESERVE` that the agent sets anyway. So it needs nothing of the agent,
and a stopped process can be taken over. Marking what must *not* be paged, by `MADV_RANDOM`, would have exempted every
hash table whose program gives that advice.

Jobs that overflow gain nothing from their start in the kernel. Random writes on a node of 256 MiB took 4.25 to 4.61 s with
grants (bf85c55) and 4.17 to 4.40 s just before, in three alternated runs. minimap2 on 1 GiB took 37.3 s in one run, against 35.6 and 36.4.

## Fork

A large parent is write-protected in blocks of 2 MiB, which are reserved once for the family. The first write to a block
charges it to the writer. No content depends on this. If a block does not fit, the writer is taken over, and its pages are
adopted only as fast as room is made, while its writes wait. Charging them at once would have let 16 children copy
gigabytes faster than the disk takes them.

Paged relatives still each need their own resident copy. Their victims are looked up by SHA-256, so at least a page is written and
lent once. Marking pages as shared at the fork would not do: they are dirty and unprotected, so nothing tells of a write.
A pool over a heap that overflows therefore stays much slower than threads. That needs the heap in one memfd, where
`MADV_DONTNEED` gives the file's bytes back and no page can be moved out.

## Short processes

Attaching a process takes a thread, two userfaultfds, a ring and several round trips. 2,000 runs of `echo` took 9.9 s against
2.6. A program now attaches when it passes 3 MiB or starts a thread, which gave 3.6 s against 2.5, and in a later set of runs 6.0 against 3.1. It still asks once whether
its job exists, since a stale environment must be found before the program has done anything.

## First touches of a paged process

1 GiB of scattered first touches by 4 threads, in a mapping of 4 GiB on a node of 2 GiB. Medians of three on a busy machine,
where a plain run took 0.4 to 0.5 s:

| Option | Seconds |
|---|---|
| One page for each fault | 3.56 |
| The kernel's zero page for a whole chunk, which each thread then copies | 1.88 |
| **32 pages of zeros for each fault, once a chunk has had four** | 0.87 |

We expected the zero page to win, since the threads would share the work. Probably replacing it interrupts every other core
that the process runs on, for each page.
