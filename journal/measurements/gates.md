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

## Dropping after all

The brief job still lost 15%, and the daemon's 140 ms went half to serving and half to handing 3,000
pages back. Each cell is the median of one run of 6 to 10 trials on one core; the noise is some 3%.

| Option | Brief | Small |
|---|---|---|
| Before | +15%, +15% | +8.4% |
| Look every 15 ms instead of 50 | +13% | |
| That, at 600 pages a second and with deeper cuts | +18% | +4.7% |
| Look every 15 ms, and always drop | +4.0% | |
| That, at 600 pages a second and with deeper cuts | +2.6% | +4.4% |
| Drop from four times the allowed rate, if the daemon waits for a core (5ebdf1f) | +6.8%, +11%, +6.1% | +3.6% |
| **The same from twice the rate, looking every 10 ms** | +3.3%, +5.6%, +5.0% | +2.3% |

Idle time comes in ticks of 10 ms, so a short look alone would drop pages on a node that is only serving
hard. The daemon's wait for a core is exact. Dropping ends when a core is idle again, so a moment's load costs a
large lender few pages. The owners pay with a refill from disk, which I did not time. A lender with 32
cores would have to serve 96,000 pages a second to come to this.

On two cores the brief job lost +5.3%, -0.3% and +0.9% in three runs, against -0.6% and -0.5% before.

## A full cluster

The first version took the mean of each node's ratio, which noise biases upwards: sequential passes
seemed 27% slower, with no page lent. It now takes a geometric mean, and prints the spread of the runs
without lending beside it. That row also showed that read-ahead's disk requests had become half as
long (mended in 42499f6). It stays the noisiest: medians of +11%, +2% and -2% in 3, 12 and 14 pairs.

## A loop that only real machines showed

800 daemons on 95 VMs of two cores sent nine faults in ten to the disk, with every lender empty. The jobs' start kept the cores busy and
filled the lenders, which counted those pushes as serving, and dropped their guests. The owners refilled the holes, at 600,000 pages a second, and
that kept the cores busy. It never ended. Sixteen clusters of 50 on the same machines fell into it only in part. No local cluster can show it,
since there only a node's own jobs count as work.

Fewer guests mean fewer fetches, and fewer pushes that replace a released page, but more pushes of the other kind. Only the first two now count.

| One cluster of 800, three runs | Faults served by lenders, first reads apart | Nodes' CPU a fault |
|---|---|---|
| All pushes count (1575013) | 1.2 of about 12 million | 263 µs |
| **Only those that replace a page** (1c58db5) | 10.8 million; 93 of 712,000 read the disk in one sample of 3 s | 158 µs |

The price is that nothing slows the filling of a busy lender but its intake, which is a third of a core for as long as that takes.
The brief job on one core then lost 8.0% in one run of eight trials, after 3.3% to 5.6% in three before. That is within the noise, and may be real.
