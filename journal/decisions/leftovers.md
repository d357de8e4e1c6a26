# Frames that a busy node keeps free

**Result.** In a full cluster, clean victims wait in the frames that a node keeps free, and are pushed just in time. With right ages, that took disk reads from 1.37 times those of exact LRU to under 1.1.

## Problem

At 120% demand, `uniform` made 1.37 times the disk reads of exact LRU. With uniform keys no choice of
victim matters, only how many pages are on disk alone. So I counted frames. The cluster lacked 22,700,
and 8,700 more held nothing of use: 147 on each full node (reserve 64, headroom 64, the rest of a
batch) and 1,350 on lenders. A smaller reserve had been rejected before (placement.md), since faults
would wait for evictions, and eviction wants larger batches, not smaller.

Those frames need not be empty. They need only be free at once. A clean victim that has already left
the job's address space can be dropped without a system call or a message.

## Options

Thousands of disk reads on 100 nodes, seed 1. Exact LRU makes 175, 46 and 0. The losers were never
committed.

| Option | uniform 1.2 | uneven 1.2 | uniform 1.0 |
|---|---|---|---|
| Before (61861c5) | 240 | 82 | 80 |
| A: keep as many victims as last fitted, and push the rest at once | 194 | 64 | not run |
| A, with the right ages (below) | 193 | 54 | not run |
| B: all victims queue in those frames, and the oldest are pushed just in time | 186 | 53 | 8.8 |
| B, emptying the queue when memory seems free again | 186 | 76 to 107 | 130 |
| **B, and earned places before neighbours** (70bd3b6) | 178 | 51 | 7.7 |

A leaves the frames of one batch empty half the time, and hoards the same pages until they are the
coldest. B fills both, and its pages are the youngest victims. Lent resident pages as the reserve, the
first idea, would only be duplicates: the same frames wasted on another node.

Emptying the queue looked harmless. But "full" is an estimate that flickers, and 7,000 pages pushed
at once overran links and displaced others, which made memory seem free again.

Following a page's neighbours to their lender displaced a page there while the places that the owner
had earned elsewhere lay empty. In a full cluster that is now skipped, except for pages that leave
together. It makes a lost lender's pages slower to refill, but a full cluster refills nothing.

The margin, the frames left empty for demand during a push, grows with each drop. Unbounded and slow
to shrink, one burst at a job's start switched leftovers off for good. It is now at most the reserve.

Leftovers are not kept while memory is merely scarce: their occasional drop then made 5,000 reads at
90% demand, where there had been 300.

## On real nodes

Three jobs read at random with four threads each, on four nodes of 64 MB, on a VM of 8 cores. Cells
are thousands of accesses a second of all three, in three alternated runs of 20 s, before and after
all of 70bd3b6.

| Each job's heap | Before | After |
|---|---|---|
| 84 MiB, which just fits the cluster | 134 to 139 | 169 to 180 |
| 88 MiB, which does not | 92 to 99 | 94 to 95 |
| 66 MiB, with `--lend off` | 21 to 22 | 28 to 29 |

So the yardstick for lending has become faster too. At 88 MiB one job of the three is left with the
disk, before and after, since the others keep the places that they earn. That favours jobs an hour
over fairness, and I left it.

It had a cost that the simulator could not show. Clean victims are now copied, 32 to a batch, so a
stream's read-ahead got its memory a run at a time, and its disk reads became half as long. 42499f6
gathers them again.

On a 64 GB node these frames are a 7,000th of memory, and all this is worth next to nothing.

## Ages

With the frames filled, `uneven` still made 1.39 times the reads. The pages on disk were used 0.21
times a second, against 0.17 under exact LRU, and two in three had been refused as too old rather than
displaced. A page that had never been evicted was given the time since its fault as its age. Hits are
not seen, so the hottest pages looked as old as the job. Giving every victim of a busy node its
source's usual absence (76afe88) took the ratio to 1.17. One age for all victims does as well there,
but the cutoff needs real absences to spare a loop.

That left 1.12. I had expected the cutoff's floor to be the cause, as placement.md suspects, but halving it
gained under 1%, and so did an eighth of the slack, and opening only as many old pages to displacement
as demand needs. Pushing only on grants (placement.md) filled the lenders' last free frames, and made it
1.05 to 1.07. The rest is that exact LRU sees hits.
