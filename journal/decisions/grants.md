# Leaving what fits with the kernel

**Result.** A process's memory stays with the kernel while all that it could write fits, and the node only reserves that much. So a job that fits runs at about its usual speed.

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

The price was that a program which maps far more than it touches was paged although it fits: see [below](#mappings-that-are-hardly-touched).
A reservation also displaces hosted pages at once, so a process that leaves over an eighth of its node unused for 2 s
is taken over if the node's guests could use the room.

A whole process changes hands, once. Paging only its largest mapping would have meant that every hook must know which
addresses are whose.

Memory that has been filled and then made read-only leaves `VmData` and keeps its pages. It is counted apart.

## Mappings that are hardly touched

SPAdes maps 5.6 GB through mimalloc, and touches 0.2. So the second option above is used after all, but only for a mapping that would take
its process over a third of the free memory. The node watches it for missing pages, and at a fault reserves a block and stops watching
that. The agent has since learnt to move a split mapping in pieces. Figures are from `bench/run fits spades` on an 8-core VM.

| Step | Result |
|---|---|
| Before | 36% slower than a plain run |
| Blocks of 8 MiB | Paged all the same. It touches the start of over 600 segments of 8 MiB. |
| Blocks of 256 KiB once half of the free memory is reserved, doubled where a fault is at the end of an open block | Paged all the same: each segment starts where the last large block ended, so all looked like one walk. |
| Doubled only if the page before the fault is there | Never paged, and still 37% slower |
| **And small files stay with the kernel, up to a 32nd of the reservation** | 10% slower in two runs, and 4% in four later ones |

We had blamed the paging, and most of the time went elsewhere. SPAdes maps 2,800 files of about 100 KB, a hundred at a time. Beyond the first MiB
each cost a lease and three round trips, under the lock that all its threads' mappings take.

Scattered first touches of 1 GiB in a mapping of 4 GiB took 0.51 s against a plain run's 0.47. Paged, they took 0.81 against 0.44.
In a mapping of just 1 GiB, which used to be reserved at once, the faults raised the cost from 5% to 12%.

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

Paged relatives each need their own resident copy of a dirty page. Their victims are looked up by SHA-256, so at least a page is written and
lent once. Marking pages as shared at the fork would not do: they are dirty and unprotected, so nothing tells of a write.
[forked-heaps.md](forked-heaps.md) has how they came to share one resident copy too.

## Short processes

Attaching a process takes a thread, two userfaultfds, a ring and several round trips. 2,000 runs of `echo` took 9.9 s against
2.6. A program now attaches when it passes 3 MiB or starts a thread, which gave 3.6 s against 2.5, and in a later set of runs 6.0 against 3.1. It still asks once whether
its job exists, since a stale environment must be found before the program has done anything.

That is still far from the aim of 10%. 1,000 runs of `echo` on an 8-core VM, twice each, with parts of the agent's start left out by a throw-away patch:

| | Seconds |
|---|---|
| Plain | 1.85, 1.73 |
| In a job, with an agent that returns at once | 2.02, 2.04 |
| Without the question to the node, the search for raw calls and all hooks | 2.10, 2.06 |
| Without the question to the node alone | 2.56, 2.54 |
| Without the search and the hooks alone | 2.50, 2.65 |
| Everything | 3.01, 2.88 |

So loading any library already costs over 10%, and the rest is in two equal halves. A file for each job in the run directory could
replace the question, and would leave 42%. The hooks cannot wait, since they are what tells that a program grows. Nothing was changed.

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
