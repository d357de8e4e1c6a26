# Dropping stretches of clean pages in place

**Result.** Deleted before any release. At a fast site they took a scan from 175,000 to 299,000 pages a second, and pages that scouts foresee from 67,000 to 100,000. But [they could not be made sound](#why-they-were-deleted) in small code.
Commit 6ea24692 has all of it. The other sections describe that commit.

## Why they were deleted

A move is followed by the kernel's word that nothing refers to the page. A discard has no such check, so [the argument](#assumptions) rested on seeing every call that lends a page or splits a mapping.
Against that a device could read old bytes in silence, and a tester's raw `MADV_DONTDUMP` ended a correct job in 5 s. A raw `vmsplice`, which works in 0.5.0, had to be refused.

| Option | Verdict |
|---|---|
| No stretch while a device other than the harmless ones is open | A look at the descriptors misses one that is opened during the batch, or has been passed on and closed. It does nothing for raw advice. |
| No stretch if the code has a raw `ioctl`, `madvise`, `munmap` or `mlock` | The hook of `ioctl` is a symbol, which `dlsym` on the C library and `RTLD_DEEPBIND` pass. io_uring discards memory and asks drivers without any such call. |
| Take the first report of each address for the agent's, and any second for the program's | It would cure most ambiguous discards, but not one beside a call that fails halfway. It needs a bitmap that survives the daemon, and does nothing for drivers. |
| Off by default | An option is no fix, and it would keep 570 lines that few run. |
| **Delete them** | Chosen. Both gains were at a fast site and missed their targets, and 64 threads that wait had lost. The default link carries 150,000 pages a second, fewer than moves take in a scan. The rule that shipped had never been timed. |

These options were weighed by reading, and not built. The scenarios stay, as `test_clean_victims.py`. Its raw discards must now never end the job, and its `vmsplice` is raw.
Whoever tries again needs a way of dropping that spares a page with a reference. `MADV_FREE` with `MADV_PAGEOUT` is one, if its race with a raw fork can be closed.

## Problem

[Moves bound one process](sweeps.md#what-binds-the-kernels-moves) at about 56,000 pages a second. Each takes a run of about five pages and interrupts every core that the process is using, and on Linux 6.18 all queue for one lock.
A *stretch* is a region's clean victims with the holes between them. One call should take it.

**It gains where pages are fetched ahead. The target for 64 threads that wait is still missed.**

## Options

A prototype of the whole page path, on 32 quiet cores with Linux 6.18: 64 threads, a round trip of 40 µs, regions of 1 MB, one run of 1 s each.

| Way | Thousands of pages a second | The agent's µs a page | Verdict |
|---|---|---|---|
| A move for each run, on three threads | 79 | 33 | It stays, for all else. |
| The same with an `anon_vma` for each stripe | not built | | Half of a heap is touched before it has stripes, and 7.3 has no such lock. |
| `mremap` of the stretch to the staging area; with the check for references | 67; 50 | 12; 22 | Built, and taken out again. |
| `MADV_FREE` and `MADV_PAGEOUT` in place | 177 | 20 | It spares a page with a reference by itself. But a raw fork between the two gives the child marked pages, which real reclaim may take after the child has written their other half. Nothing can unmark them there. |
| **`MADV_DONTNEED` in place** | 187 | 4 | Chosen. It leaves no state behind, and works beside swap and on old kernels. It has no check for references. |

Staging by `mremap` came first (the commit "Stage stretches of clean pages by one mremap"), because its event is unmistakable and it keeps the check. At a fast site it made 26,000 pages a second against 54,000 for moves, and 14,000 against 27,000 with skewed reads.
Each call took about 450 µs. It needs the mapping lock for writing, and every thread that a userfaultfd wakes takes that lock for reading. I had guessed 100 µs.

## On running nodes

`bench/run shards ROW --data heap`, on the same 32 cores with 6.18, one run of 3 s for each figure. Stretches crossed holes in every row. The host took up to 4 s of all cores' time from four runs, and 15 s from those marked †.

| Thousands of pages a second | Moves | Stretches | The agent's share of the time: moves; stretches |
|---|---|---|---|
| A scan, fast site | 175 | **299** | 95%; 75% |
| Scattered pages that scouts foresee, fast site | 67 | **100** | 83%; 51% |
| 64 threads that also compute† | 29 | 41 | 98%; 84% |
| 8 threads | 29 | 28 | 51%; 21% |
| 64 threads | 47, 53 | **37, 38** | 98%; 53% to 60% |
| The same at a fast site | 56 | **36** | 72%; 59% |
| The same with skewed reads† | 28 | **13** | 99%; 60% |

**So the agent no longer binds, and yet threads that wait for each page lose.** Their p99 rose from 8 to 12 ms. Two or eight threads, fewer spared newcomers, and twice the batch and credit all gave 33 to 38.
The cause is not known. In one profile the loop was busy for three quarters of the time, and a third of that went to copying, sketching and encrypting dirty pages. So the policy may now prefer the fill's dirty regions, which have no holes, and credit then waits for the disk.
A run of 7 s gave 35 as well, which speaks against that. The faults that are held for holes, and what shards hand back, were not counted.

A stretch therefore crosses holes only while most of a process's pages come before their faults. Otherwise only runs of 12 pages are dropped in place. That rule has not been timed.
The next steps are to leave the policy as it is and only bridge the holes, and to count where the long waits come from.

## The policy

Where runs cross holes, such a run now costs twice as much, and each hole 1.5% of that. The policy alone, at 167,000 misses a second with 65,536 pages, in thousands of misses, with the victims in a call and the holes for each victim:

| | Even | Even, 2.5 times | Half go to a 16th | Zipf, scattered | Zipf, clustered |
|---|---|---|---|---|---|
| Runs of neighbours | 790 (7) | 947 (4) | 354 (4) | 451 (3) | 489 (4) |
| Across holes | 790 (64, 0.5) | 947 (56, 0.7) | 386 (18, 0.7) | 513 (12, 0.7) | 365 (9, 2.5) |
| Holes cost 3% | 790 (65, 0.3) | 947 (55, 0.5) | 381 (17, 0.6) | 505 (11, 0.6) | 404 (24, 1.3) |
| Runs cost three times as much | 790 (78, 0.4) | 947 (69, 0.6) | 389 (52, 0.6) | 532 (48, 0.5) | 381 (22, 1.8) |
| That, and holes 1% of it | 790 (80, 0.3) | 947 (69, 0.5) | 387 (53, 0.5) | 528 (47, 0.5) | 396 (40, 1.1) |

So scattered hot pages are missed 9% to 17% more often in a hurry. The chosen constants lie between these rows, and were not run in that harness.

## Why no byte is wrong

A discard takes whatever is in its range. So the range must hold only pages that the node can bring back, nothing else may rely on their frames, and the node must not take its event for the program's.

| Hazard | What closes it |
|---|---|
| A write to a victim | It is write-protected, and the node holds every fault on a page whose order is claimed. Moves trust the same. |
| A page arrives in a hole | Each hole has an order too. The loop takes its offer back from the shards, and it counts as loading, so nothing loads it. A hole that is incomplete, untouched or being fetched ends the stretch. |
| A dirty page in between | It is moved away first, and ends the stretch if it stays or is put back. |
| Other memory in its place | The guard refuses raw maps and moves in the arena. Hooks wait for the batch, now also one that names a free address there, which a raw `munmap` may just have emptied. Before the call, one watched mapping must have all of the range. |
| A fork | The child has each page or a hole, and the stored copy is right for both. The agent waits until the node has heard of any fork, and such pages then count as incomplete. |
| Reclaim, swap | No page is marked, and a swapped one is simply dropped. |
| KSM | No stretch is dropped once it has scanned anything. |
| A pipe, which must see later writes | The C library's `vmsplice` waits for the batch and ends stretches for good. The guard refuses a raw one, and is there before any page of the arena is clean. |
| A pin for writing | It makes the page dirty first. |
| A driver's pin for reading | An `ioctl` for anything but a terminal, socket, file system or disk ends stretches in the same way. None is dropped while the kernel counts a pin. |
| A transfer from the page that is under way | It keeps the old frame, whose bytes are those at the call. A store before its end races with it anyway. |

### Whose event it is

The agent announces the range, one for each lane, and the lane's reader drops the first discard with just that range. A shard can do that, so shards go on. The agent ends the announcement only once no reader is between a read and that look.
A daemon that takes over looks again at the messages that it inherits, and [wipes the agent's own where it lies](../bugs/stretch-after-two-deaths.md).
A discard that fails after its event [may have emptied a part](../bugs/failed-discard-of-a-stretch.md).

Any other discard within the range is ambiguous. It may be a raw call's. But if the mapping is split or partly unmapped during the call, the kernel reports the agent's own in parts, and to believe those would turn evicted pages into zeros.
So the agent then reports the batch as damaged, and the job ends. Nothing is applied, served or copied to a child before that, since all of it waits for the claimed orders.

That must not happen to correct programs. Hooks that split mappings wait for the batch: `mprotect`, `mlock`, `madvise`, `mbind` and the `prctl` that names a mapping. A process whose code has a raw `mprotect`, or is generated, drops no stretch.
Nor does one after its first raw discard or unmap in the arena. What is left is that first call, or a split by a call that no search finds, within one stretch in the 100 µs or so that it is announced.

The kernel refuses installs on a lane from the start of the call until the agent has run again. A shard waits that out, for up to 200 tries, and reads the event itself if it must.

### Assumptions

- No driver keeps a read-only reference to private memory beyond a call, unless it counts that in `VmPin` or was asked through the C library's `ioctl`. A raw request is not seen. **Against this, the device would read old bytes in silence.**
- A driver that counts, but is asked otherwise, does not take its first pin on a victim during a batch.
- A raw `vmsplice` that began before the guard does not go on until its pages have been evicted and have come back.
- KSM does not start, merge a page and let it be written within one batch.
- What [the arena assumes](arena.md#what-is-left).

## Tests

`test_stretches.py` writes into holes, forks, splits and replaces mappings, and discards by raw calls, at many moments of an eviction, and gives clean pages to a pipe.
The simulator's agent drops stretches too, through the real inboxes, and goes on after raw calls. It found that a child could have a page that its tables took for absent. `paging/stretch-hole` and `paging/stretch-event` are its mutants.
`test_stretch_moments.py` kills daemons between a read and its look, and unmaps the end of a stretch during its call. No test has a real driver, or a kernel that can name mappings.

## Trials by a second tester

Each ran for 12 s with 56 MB on a node of 48 MB and four lanes, on Linux 7.3, and checked what it read. Most dropped between 3,000 and 130,000 pages in stretches.

| Beside reads and writes at random | Result |
|---|---|
| Hooked discards, fixed maps, `mremap`, `mprotect`, `mlock`, `mbind`, advice, threads on stacks of its own | Right |
| `fork`, raw fork, `vfork`; raw discards and locks | Right |
| `vmsplice` through `syscall`, `process_vm_writev`, `/proc/self/mem`, `O_DIRECT`, io_uring's fixed buffers | Right |
| Some of those with a daemon killed every 1.5 s, with stops, with lines, and linked statically | Right |
| glibc's `malloc`, jemalloc without decay, Go | Right |
| A static program that has sent a driver an `ioctl` | No stretch, against 37,000 pages without the call |
| Raw `MADV_DONTDUMP` on parts of the heap, thousands of times a second | Ended after 5 s, with the message for an ambiguous discard. Only raw `mprotect` is searched for. |

Chance hit neither of the two wrong answers above. Both came from comparing the code with the argument.
