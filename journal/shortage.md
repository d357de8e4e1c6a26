# A shortage is not shared equally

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

## Not done

The simulator's traffic never waits for a page, so its jobs take no turns, and the rule has not been tried at 800 nodes. A job
that can never fit still takes all free memory while it is the oldest. With skewed reads, a waiting job loses more than it does
here, since part of its pages would have served most of its faults.
