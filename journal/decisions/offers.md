# What a node offers, and how it takes it back

**Result.** A node holds back a part of the memory that a job has just left, and offers nothing while it evicts. Memory between two jobs is lent, which saves disk reads but has up to a fifth of pushes taken back.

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

## Where the excess reads come from

I followed every page that was on disk only, in `moving 1.2` on 100 nodes. Whether it had found no
place, been handed back or been displaced, it was faulted on about 0.2 times a second. So their number
matters, and hardly their choice. They are made in peaks of a few tenths of a second and stay for
seconds, so what counts is the memory unused at a peak: some 10,000 frames. Most had come free since
the last plan, or were on nodes whose job had just stopped growing. A third of the pages that found no
place did so while over 5,000 frames were open. A fifth of the reads were refills, some for one page each.

Means of seeds 1 to 6, in thousands of reads; differences under 4% are noise. The losers were
switches in a build that was not committed. From the eighth row on, most also admit old victims.

| Option | moving 1.2 | ambush 1.2 |
|---|---|---|
| Exact LRU | 20.6 | 20.4 |
| Before | 32.0 | 33.4 |
| Refill from an eighth of the credit | 44.5 | 43.9 |
| Ask a busy lender again, up to 12 times | 33.5 | 34.3 |
| Admit old victims until the cluster is full | 31.6 | 33.0 |
| Short epochs throughout a shortage in flux | 31.6 | 33.2 |
| Keep leftovers from an eighth free | 33.1 | 33.6 |
| A node stays open while its job grows | 31.9 | 33.1 |
| A: refill only spans with 8 holes or more | 30.9 | 31.9 |
| A node whose room comes up tells 32 others | 30.2 | 30.0 |
| It tells all | 28.3 | 29.1 |
| B: it tells 64, with A | 27.6 | 28.0 |
| B, and no displacing while memory is in flux | 29.1 | 29.1 |
| B, and a returned page takes the place of one in a stretch that is given up, so that holes lie together | 27.6 | 27.4 |
| B, and a quarter of the lenders' slack | 26.3 | 26.2 |
| **The same through a tree of 8 by 8, A only in flux, and no old victims** | 26.9 | 27.2 |

I expected most from eager refills, since 20,000 frames are often free beside as many holes. But that
memory is taken again within half a second, so such a page hardly ever saves its share of a read.

## Both targets at once

The row "not offered for three epochs" above was unfair to itself: it also held back what the next job
left idle. Holding back only until that job has stopped growing does much better. Cells are thousands
of reads, and pushes given up within their epoch, with vacancies announced.

| Memory between two jobs, in a shortage | moving 0.8 | moving 1.0 | moving 1.2 | 800 nodes, seed 2: ambush 1.0 | moving 1.2 |
|---|---|---|---|---|---|
| Half the original policy's reads | 30 | 39 | 45 | 329 | 387 |
| None is offered | 3.6; 0.4% | 27; 0.7% | 65; 0.7% | 55; 0.2% | 403; 0.7% |
| The 15% that the next job takes last | 2.6; 0.9% | 22; 1.8% | 57; 2.5% | | |
| Half | 1.3; 2.8% | 12; 5.9% | 39; 8.3% | | |
| All, for 8 epochs after lasting memory fell under a 32nd | 1.1; 5.2% | 8.3; 12% | 28; 17% | 12; 13% | 39; 20% |
| **All** | 0.5; 7.2% | 7.3; 12% | 27; 17% | 1.7; 18% | 28; 20% |

So offering none meets both targets up to 100% demand, in the mean, and at 120% misses the one for reads.
On 800 nodes it makes 14 to 32 times the reads. Each read that it adds spares 5 to 25 hand-backs, which
cost far less than 8 ms, so I kept the reads. The gap between two jobs is drawn evenly from
a second, so no choice of guests can make a frame there last. The fourth option took `ambush 0.8` on 800 nodes under 1% for
nothing, but costs reads everywhere else.
