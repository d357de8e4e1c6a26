# Choosing victims by sweeping regions

**Result.** One policy sweeps regions of 128 pages, and evicts the runs that pay. It gives longer runs than the queues did, but eviction still bound one process at about 50,000 pages a second.

## Problem

Each page that arrives needs an eviction, and shards want 200,000 a second from one process. Each run of victims interrupts every core that the process is using.
The [queues of single pages](replacement.md) gave runs of 4.5 for even reads at twice the memory, and 1.0 to 1.6 for skewed ones. An image's victims were punched run by run.

**The target is missed.** The policy gives longer runs, but eviction still bound one process at about 50,000 pages a second when it was last timed.

## Choice

There is one policy, and no queue of pages. A hand visits regions of 128 pages in a scattered order, and counts in misses. A victim costs one, and earns the price of memory for as long as pages of its kind
stay away. A run costs between 0.3 and 2, by the pace of eviction. The hand takes the runs that pay, and the price moves so that those are a 16th of what it sees, or an 8th in a hurry.
A plain sweep was not built: by arithmetic it gives runs of 4.9 at twice the memory, and the queues had 4.5.

The figures are of the policy alone, in thousands of misses, with the pages in a run in brackets. *Slow* is 6,700 misses a second and *quick* 200,000. Memory is 65,536 pages, and the data twice that unless a row says otherwise.

| Reads | Queues | Sweeps, slow | Quick | Quick, on an image |
|---|---|---|---|---|
| Even, 1.4 times | 452 (13.5) | 451 (16.2) | 452 (23.0) | 451 (67) |
| Even | 788 (4.5) | 787 (6.3) | 787 (6.8) | 788 (56) |
| Even, 2.5 times | 945 (3.0) | 944 (4.1) | 944 (4.3) | 945 (51) |
| Even, and foreseen | 787 (3.9) | 788 (5.8) | 787 (6.1) | 788 (32) |
| Half go to a 16th | 354 (1.6) | 328 (1.4) | 353 (4.0) | 384 (18) |
| 90% go to a tenth | 295 (1.4) | 293 (1.5) | 311 (3.7) | 328 (11) |
| Zipf, scattered | 448 (1.3) | 405 (1.1) | 450 (3.3) | 511 (12) |
| Zipf, clustered | 382 (1.0) | 370 (1.3) | **494** (4.3) | 362 (14) |
| A loop of 1.4 times | 683 (130) | 617 (49) | 640 (75) | 644 (76) |

Clustered Zipf pays 29% more misses for a third of the runs, since its cold pages lie alone. That is right only if a run costs over 0.4 of a miss.

On traces, as the mean of 7,600, 8,048 and 8,700 pages. MEGAHIT had only the middle size. The constants were chosen on these traces, by two random searches, so the figures flatter them a little.

| | bwa | kraken2 | minimap2 | SPAdes | MEGAHIT | OLTP | P3 | P6 |
|---|---|---|---|---|---|---|---|---|
| Queues | 93.3 (1.3) | 431 (8.2) | 114 (7.1) | 38.4 | 162 | 210 | 146 | 241 |
| Sweeps, slow | 91.0 (1.5) | 423 (5.4) | 110 (5.9) | 34.3 | 160 | 205 | 137 | 231 |
| Quick | 98.6 (3.0) | 426 (13.6) | 114 (16.2) | 31.7 | | 208 | 145 | 239 |

A volume shows its hits, and takes no runs. On the three block traces it misses within 3% of before, and up to 15% more in a hurry.

## What each change gains by itself

| Change | Gain |
|---|---|
| Punching the holes between an image's victims | Nothing with the queues' victims (4.5 pages a call). With regions, 56. |
| A run's cost follows the pace | The columns above |
| Trials take one page at random, in one sweep of 64 | Against a random price for a whole region: SPAdes 42 to 31, bwa 97 to 93, P6 with hits 323 to 202 |
| A sweep takes at most a 16th of a small tenant | A loop of 360 pages under a cap of 300 missed 12,174 times, and now 7,689. |
| Without runs, a region gives only its oldest quarter | Holes side by side passed for a stream. The read-ahead's victims then used up a small lender's budget, and seed 374 sent 22 of 145 misses to the disk. |
| Half the looks in a hurry | The same runs, and up to 6% more misses in a loop |
| Batches and free memory grow with the pace | Not timed alone. Growing from any pace cost small nodes 2% more misses. |

## On running nodes

`bench/run shards` with eight lanes, three runs in turn on 32 quiet cores. The host took about 1 s from each run, and 10 s from the second with sweeps. Thousands of pages a second:

| 64 threads | Queues, three evicting threads | Sweeps, eight (the code of f20d3b28, on the same shards) |
|---|---|---|
| Even | 52, 53, 51 | 51, 50, 51 |
| Skewed | 29, 30, 29 | **19, 20, 23** |
| Even, at a fast site | 49, 46, 29 | 45, 40, 46 |
| Cores that evict | 2.2 | 3.5 to 6 |

So eight threads were taken out again, and runs were made dearer at this pace. **Sweeps with three threads have not been timed,** so this does not show which of the two changes lost.
The agent's own thread was over 80% busy in most runs of both. The loop spent about 1.8 µs on each eviction, by a profile on a busy machine, and half of that on looks, which have since been halved.

Single runs of three tools on a busy machine, with nodes of 64 MB, `nvme` and no lines, gave the same output as 0.5.0. Thousands of pages fetched, there and with sweeps: bwa 159 and 109,
kraken2 475 and 460, minimap2 31 and 31. Other changes lie between those builds. The nights and the twelve tools were not run.

## What binds, as far as we know

- A move holds the lock of its target's page table while it interrupts other cores, and the staging area has three tables. Further threads probably spin there, and are themselves cores to interrupt.
  The next thing to try is 2 MB of staging for each thread. No profile of a quiet machine confirms this.
- After a heap has been filled, its dirty half leaves only as quickly as the disk takes it. Until then clean pages turn over in what is left, in runs of 3 to 5. With lenders that were short of copies they were about 2.
- A batch of dirty pages is 128 on a node of 512 MB, since its buffer is not charged. The loop copies, compares and encrypts each. We did not get near 100,000 a second, nor work on it.

## Wrong guesses

- That more threads would evict more. We raised the limit before timing it.
- That a heavy tail on the price would try every kind of page. Pages that had died in the hottest class needed a price 100 times the usual, which came once in a million sweeps.
- That a run costs little below 60,000 evictions a second. Eviction binds before that.

## What binds: the kernel's moves

Two profiles of 64 threads on a heap, on 32 cores.

| Kernel | Where the evicting threads are | Why |
|---|---|---|
| 6.18 | 53% to 77% wait for a lock in `move_pages_ptes` | A move holds its source's `anon_vma` for writing, also while it interrupts other cores. Stripes are split from one mapping, so they share that lock, and the process makes one move at a time. |
| 7.3, on a busy host | 90% in the flush, mostly waiting for other cores | That lock is gone. We think that the flush also wakes idle cores that have lately run the process. |

Runs were 4.6 to 5.0 pages with even reads, whatever a run was made to cost, and about 3 with skewed ones.

The suspicion of shared page tables was tried by giving each thread 2 MB of staging. On 6.18, three runs of 6 s each, in thousands of pages a second. The host took 0.5 to 5.6 s from a run.

| | Even | Skewed |
|---|---|---|
| Three threads | 64, 66, 66 | 34, 30, 39 |
| Eight, and batches three times as large | 54, 54, 57 | 32, 31, 31 |

So more threads only queue for that lock, and the change was not kept. On 7.3 the host was too busy to tell. Two ways are left:

- Give stripes an `anon_vma` each. They must then be split before their first touch, and differ in some flag, or the kernel shares a neighbour's.
- Drop clean pages in place, which needs no move and flushes once for a region. [That was built, and deleted again.](stretches.md)

## Fills, and why bwa lost

On the large night bwa took 31 to 33 s, against 18 to 21 in 0.5.0. Its BWT is loaded first and only just fits, and four of its loads get no lines. Sweeps evict the BWT during the load,
and then cannot tell what is left of it from the other tables. So the whole dirty heap went through the disk.

Two changes of policy were tried first. b45bd613 measures pages that never came back by zones of keys. 4f161437 also evicts the newest of those first, and has never run on a node.

| `bench/run large-job bwa`, one run for each figure | Seconds | Clean evictions, thousands |
|---|---|---|
| Sweeps | 42, 38 | 130, 125 |
| With zones | 32, 33 | 73, 118 |
| With zones, and no lanes | 28 | 13 |
| No lanes, no cost for a run, and the least batch | 28 | 13 |

| The policy alone: thousands of misses after a fill, by the part that is then used | Queues | Sweeps | Zones | Both changes |
|---|---|---|---|---|
| The first, as in bwa | 68 | 91 | 67 | 10 |
| The middle | 34 | 68 | 45 | 44 |
| The last | 1.4 | 60 | 18 | 70 |

With lanes there were six to ten times as many clean evictions, even where shards served next to nothing. The memory that is charged for them may keep the BWT from fitting.

**Sweeps chose at random during a fill,** since no victim had come back and every region paid alike. That also made a test fail once in 400 runs: the first of 32 MB was still resident on a node of 16.

Now, while under an eighth of the arrivals have been here before, the oldest of 32 regions goes. It spares what has come back, and what the job already had when its memory was taken over, until eight memories have passed.
Zones stay, for the time after the fill. "The newest first" does not: it gains what sparing gains, and loses where the first table is dead.

| bwa, one run each | Node of 1 GiB, quiet: seconds; MB written | 280 MiB, busy: thousands fetched; MB written |
|---|---|---|
| 0.5.0 | 14.7; 680 | 225; 275 |
| The oldest regions in a fill | 41.4; 1,518 | |
| And zones | 35.7; 1,483 | 298; 340 |
| And sparing what was found | 16.4 in the large night, where 0.5.0 takes 19.2 | **183; 163** |

- We first took the oldest-first order for what 0.5.0 did right. Its 680 MB were exactly the two later tables: it kept the BWT only because a take-over happened to list that last.
- Sparing is a guess too. A program whose first table is dead fetches its overflow once more than it needs to.
- Without the exception for pages that have come back, a scan beside a hot set missed 0.39 of LRU's misses, and with it 0.20.
- Where the BWT cannot fit (256 MiB), random victims fetched 385,000, the oldest regions 659,000 and 0.5.0 910,000. That was before sparing.
