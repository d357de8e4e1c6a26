# What lending costs those who gain nothing

## Problem

Two gates had never been shown on real processes: a lender's own jobs slow by at most 5% (median) and
10% (worst), and a full cluster is at most 3% slower than with `--lend off`. The night compares each
lender's job with a twin, but both run on a machine whose cores 16 other jobs fight for, and twins
differ by a quarter either way. Its lenders are not full either, nor asked much.

## The benchmark

`bench/run gates lender` gives the node under test cores of its own, as a machine has. The job runs
there three times a trial, in a drawn order: on the lender, and twice on a node that does not lend.
The second control is the noise. Three borrowers with eight threads each run on the other cores
throughout, so the controls see the same memory traffic.

The borrowers first ran once for all trials. The lender was then full only for the first: pages that
it had handed back stayed at the other lender. They now start anew each trial.

## What it found

With a core to spare, nothing. With one core for job and daemon, the daemon took half of it. No
earlier run could show that, since the daemon always had another of 32 cores to go to.

| One core; median slowdown | A small job, 2.9 s | One that grows into lent memory, 7 s | The same, 0.7 s |
|---|---|---|---|
| Serve whatever is asked; 3 trials | +102% | +32% | +22% |
| **Hand pages back while no core is idle** (53f320a); 4 trials | +8.6% | +1.8% | +16% |

What is left is probably the start: two looks of 50 ms to notice, and the work of handing 45 MB back.

Not built:

- **A low priority for the daemon.** The same thread serves the node's own faults and its epochs. And
  owners would wait for a starved lender, then take it for dead and read their disks.
- **No lending on busy nodes.** Most idle memory is on them. A lender whose pages are seldom fetched
  costs nothing, so the limit is on the rate, and the size follows from it.
- **Dropping instead of handing back.** It is quicker for the lender, but each page costs its owner
  a disk read.

The limit counts all of a node's cores together. One thread of a busy node may still lose more than
its share for a while, until the scheduler moves it or the daemon.

## A full cluster

The first version took the mean of each node's ratio, which noise biases upwards: sequential passes
seemed 27% slower, with no page lent. It now takes a geometric mean, and prints the spread of the runs
without lending beside it. That row also showed that read-ahead's disk requests had become half as
long (mended in 42499f6). It stays the noisiest: medians of +11%, +2% and -2% in 3, 12 and 14 pairs.
