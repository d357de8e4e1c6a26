# A shortage is not shared equally

**Result.** In a shortage, starved jobs take turns, the oldest first. At twice the demand that finished 568 jobs an hour, against 357 with equal shares.

**Partly replaced** by [small-cures-of-recovery](small-cures-of-recovery.md): a waiting job gives up only what others lack.

## Problem

With more owners on the same lenders, fewer jobs finished. Every job lacked a place for some of its pages, and at 8 ms a read
against 0.2 ms, a few pages in a hundred set a job's speed. Exact global LRU has the same fault, so better ages could not help.

## Options

`bench/run shortage`: twelve kraken2 jobs with unsealed tables, nodes of 64 MB, and two lenders that have room for two jobs. Cells
are jobs an hour and pages from disk, on a VM of 8 cores, one run each.

| Option | 2 owners (100%) | 3 (150%) | 4 (200%) | Longest job at 200% |
|---|---|---|---|---|
| Ages alone (1f7e2f8) | 590; 612 | 509; 55,580 | 357; 180,785 | 49 s |
| **Starved jobs take turns** (a3ddb03) | 623; 685 | 559; 18,062 | 568; 38,510 | 32 s |

The plan was to make older jobs' pages count as younger, and I did not build it. A lender would displace a younger job's page for
an older one's, but the older job refills only free memory, and a full lender has no weight, so nobody asks it. Each of the rules
that keep a herd off a full lender would have needed an exception.

Having the younger job give its pages up needs none of that. The memory becomes free, and the rest is what happens when a job ends.
Ages, weights and draws are as before.

## Choices

Only jobs that the disk is holding back are listed or told to wait. A young job that runs well is left alone, even if an older one
starves: it will be done soon, and taking its pages would make two slow jobs.

A rank is the epoch in which the job began, so no clocks are compared. Volumes and sealed indexes take no turns: a volume never
finishes, and an index serves many jobs.

A report lists at most 24 entries, and joins neighbours beyond that. A joined entry first took its youngest member's rank. Over
hundreds of joins that moved jobs ever later, and a unit test with 400 jobs missed the right cutoff by over a tenth. It now takes
their mean.

## What it cost a full cluster

A job that waited for its turn also gave up its [leftovers](leftovers.md), which cost nobody else anything. The full-cluster gate
caught it: `random` was 4.2% slower than without lending, and `rewrite` 11.3%. With leftovers kept they are 0.0% and 2.6%.

## When jobs became quick

With lines, a job of this benchmark takes 3 s and not 12. Each lends 52 MB and a lender holds 61, so two, three and five owners are really 85%, 128% and
213% of idle memory. The figures above, 6% to 12% under b0467c2's, did not come back: the two builds in turn made 2,346 and 580 jobs an hour with two owners, and
1,693 and 510 with three. The old loss was not traced. But a quick job loses more by each second on the disk. Timelines of each node's counters showed two faults.

- **A starved job lost its lines.** Their trial took the disk's pace for their failure, and backed off for up to a minute. It now waits while a slow disk sets the pace.
- **The oldest starved job was always admitted,** even to a third of its need. It filled the last free memory, the running jobs starved as their heaps
  grew, it was told to wait, and it began again. It now needs half, unless it is the oldest job of all.

| Jobs an hour, 15 jobs, one run each | 85% | 128% | 213% |
|---|---|---|---|
| Jobs of 3 s, with the first fix | 2,049 | 1,411 | 944 |
| **With both** (69cf470), on another VM | 2,291 | 1,708 | 1,503 |
| Both, and new jobs queue behind waiting ones | | 1,356 against 1,400 | 1,371 against 1,358 |
| Jobs of 13 s (`--scale 5`), with the first fix | 474 | 379 | 274 |
| **With both** | 544 | 471 | 411 |

Making new jobs queue gained nothing here, and lost 3% to 4% in the simulator, so it was not kept. The aim of 90% is missed. A job is told to wait only after an epoch on the disk, and
an admitted one needs another epoch and a read of its pages. That is 1.5 to 2 s for each turn, which would not show in a job of hours.

## In the simulator

`pagelend-sim queue --pages 4096`: 400 nodes work through 1,600 jobs of 10 s in RAM, at 120% of the other 400's memory. Seed 1, before the second fix, which moved
runs of 16 nodes by under 2%.

| Policy | Jobs an hour | Last finish, s | Worst slowdown | Disk faults |
|---|---|---|---|---|
| **Turns** | 61,400 | 94 | 9.4 | 971,000 |
| Ages alone | 46,600 | 124 | 18.5 | 2,482,000 |
| Exact LRU over all frames | 52,200 | 110 | 14.9 | 419,000 |
| Exact LRU over the idle frames, with own demand winning | 51,700 | 111 | 16.3 | 1,665,000 |

The aim was twice exact LRU, and the guess behind it was wrong. Exact LRU shares a shortage equally only among jobs that do not wait. A job that waits uses its
pages less, so they grow old, and it loses more of them: exact LRU picks its own victims, and the other jobs run on. Twice its rate is more than these nodes could do with
no disk read at all, which is about 95,000 by arithmetic.

## Not done

A job that can never fit still takes all free memory while it is the oldest. With skewed reads, a waiting job loses more than it does
here, since part of its pages would have served most of its faults.
