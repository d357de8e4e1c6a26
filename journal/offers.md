# What a node offers, and how it takes it back

## Problem

Lending pays only if pages land on memory that stays idle. The first version offered whatever was
free at the poll. In the simulator, nodes that were evicting hosted guests in their own headroom and
dropped them at once (40,000 pages in 12 s), and jobs that fit lost pages to guests.

## Holding back

`pagelend-sim compare SCENARIO --nodes 100`, one seed, between c79e8e3 and 8d24588. Cells are
thousands of disk reads, and of pages that lenders had to take back.

| Kept, each epoch, of memory that a job has left | moving 0.8 | moving 1.2 |
|---|---|---|
| A half | 66; 305 | 140; 361 |
| A tenth | 62; 422 | 129; 527 |
| Nothing | 64; 465 | 128; 602 |

Holding back was expected to save reads, and does not: memory that sits empty costs about as much as
guests that are thrown out. It does save a third of the traffic. A quarter was chosen. Looking half
an epoch or two epochs ahead of a growing job made no difference. Looking at once, on the path that
charges memory, did: with it, and with evicting nodes closed, steady traffic takes nothing back.

## Own pages that look idle

A job that fits never faults, so its pages look as old as the job. The only test is to give one up.

| First step, and its growth | Misses of 50 jobs that fit, in 12 s |
|---|---|
| 8 pages, which the eviction batch made 32; doubling each epoch | 1,600 |
| **1 page; doubling every 4 s** | 70 |

A node that really is idle still gives up nine tenths of 48 MB within 100 s.

## Giving pages back

With budgets right, nearly all reads in `moving 0.8` were of pages that lenders had dropped for their
own jobs: 47,000, against a target of 33,000. The design said that a guest is dropped and never passed
on. That is right for displaced pages, which are the oldest. These are not.

Real processes, on a machine with other work: one thread reads 230 MB at random, and every 2.4 s one
of its six lenders runs a job. "Fill" only writes 46 MB, in about 55 ms. The other is minimap2 indexing
*E. coli*, in about 550 ms. Each option ran beside a build without it, two to seven times.

| Option | Lender's job: fill | minimap2 | Owner's accesses a second | Owner's p99 wait |
|---|---|---|---|---|
| Drop | | | 3,900 | 4 to 8 ms (minimap2) |
| Send each page as it is dropped (8721a92, removed in 6c0539f) | +98% | not run | +15% (fill) | |
| Send from a timer, 256 pages ahead of demand | +47% | not run | -12% (fill) | |
| The same, but stop once demand overtakes | +2% | +8% | +26% (minimap2) | 1 ms |
| **The same, four pages a message** (d03d184) | not run | +3% | +24% (minimap2) | 0.9 ms |

The last row's 3% is within the spread of its six runs. In the simulator `moving 0.8` fell to 2,000
reads and `ambush` from 46,000 to 5,700. `moving 1.2` fell only from 102,000 to 84,000, as the pages
have nowhere to go.

Giving back a third of the pages was worse than none: the rest still lie all over the owner's disk.

## Memory between two jobs

With moving idleness, 25 to 33% of pushes were counted as given up within their epoch. Half of that
was a fault of the count: a returned page's notice arrived after its next push, and was laid to that
one (fixed in e4530ed). The true share was 9 to 15%, nearly all handed back from memory that one job
had left and the next took within a second. Yet that memory is a fifth of all that is idle, and at 120%
demand 20,000 pages were on disk while 30,000 frames were held back. The two targets pull apart.

Means of seeds 1 to 4 on 100 nodes. Cells are thousands of reads, and pushes given up within their epoch.

| Memory that a job has left, or may grow into | ambush 0.5 | moving 0.8 | moving 1.2 |
|---|---|---|---|
| Always offered, except during growth | 0.1; 14.5% | 0.9; 16% | 44; 20% |
| Not offered for three epochs | 0.0; 0.5% | 11.6; 0.5% | 102; 0.6% |
| **The second, but the first in a shortage** | 0.0; 0.5% | 0.8; 7.7% | 45; 18% |

So 1% can be met at any demand, for more than twice the reads, which is worse than the original policy
(95). A page that is handed back costs two messages, and one on disk 8 ms, so I chose the reads. Under
1% of pushes are lost within their epoch either way. Between the two there is only a trade:

| In a shortage, on the final code | moving 0.8 | moving 1.2 |
|---|---|---|
| **From an eighth of the pool** | 1.1; 7.0% | 39; 18% |
| And duplicates are freed first | 0.8; 5.7% | 39; 18% |
| That, and such a lender shows only 512 pages of its room | 1.6; 2.9% | 46; 15% |
| Duplicates first, from a 16th | 3.6; 3.8% | 45; 16% |
| Duplicates first, from a 32nd | 7.3; 2.5% | 68; 14% |

The first version also opened nodes that were between two batches of evictions. On nodes of 256 pages,
which I had not tuned on, 59% of pushes were then given up. A node that evicts now counts as growing.

A closed lender takes the pages that are already on their way, if they fit. That cut refusals in
`moving 0.8` from 2.3% to 0.4% with no more given up, and needs none of the notices that placement.md tried.

## Short epochs in a shortage

Such memory is free for half a second, and a plan finds it after a quarter. The original ends an epoch
early when its weights are used up, and joining nodes already cut ours to a quarter.

| Epochs are cut short | moving 1.2, seeds 1 to 4 | OLTP (exact LRU: 44) |
|---|---|---|
| Never | 51 | 59 |
| While demand exceeds what is free, and some is | 45 | 48 |
| While demand is over a 16th of the pool | 39 | 40 |
| **The same, if memory is in flux or the first cutoff is due** | 39 | 46 |

The third would keep a cluster that is simply full at four times the control messages, for nothing.
OLTP's excess was never one of ages: its jobs load so fast that two epochs passed between the last free
page and the first displaced one.
