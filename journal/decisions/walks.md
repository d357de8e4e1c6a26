# What the assemblers waited for

**Result.** A miss at the edge of a page fetches the next 32, and a few like rules cover assemblers' short walks. MEGAHIT's waits fell from 33,000 to about 19,000.

## Problem

With run-ahead, MEGAHIT and SPAdes were two thirds of the night's work, and scouts did little for
either. We logged every fault, fetch and eviction, and plotted address against time. Figures are from
quiet 8-core VMs, on which MEGAHIT takes 28 s in RAM and SPAdes 10.5. Those VMs differ by a fifth in
processor time from hour to hour, so we compared counts, and wall time less the job's processor time.

| Seconds lost | MEGAHIT | SPAdes |
|---|---|---|
| Waiting for lenders | 6.0 | 0.6 |
| Waiting for the disk | 0 | 4.0 |
| First touches and write faults (23,000 and 10,000, at about 35 µs) | 0.8 | 0.4 |
| More processor time in the job, nearly all in its own code | 3 to 4 | 0.3 |

Forks, execs and calls to the node were 130 and 750 events, and cost nothing that we could see. Neither
program gets huge pages in a plain run there. With a node that holds it all, MEGAHIT takes its plain
time, so the last row comes with paging: we take it for cold caches and TLBs, and have not shown that.

## Thousands of short walks

MEGAHIT scatters into some thousands of buckets of a few pages each, with 300 µs of computing between
two misses. That is too much for a scout, and too many streams for any table.

| Option | MEGAHIT's waits |
|---|---|
| As it was | 33,000 |
| Streams may skip resident pages | 28,000 |
| And each write miss fetches the next 1; 4; 16 pages | 28,000; 23,000; 17,000 |
| Instead, **each miss at the edge of a page fetches the next 32** | 17,000 to 21,000 |

Fetching around every write miss would ruin random updates, and we could think of no audit that tells
the two apart: in both, the neighbours are soon needed. The fault's exact address does. A walk enters a
page within a few bytes of its edge, from a neighbour that is present. Random reads of aligned blocks
fail the second half of that often enough to be recognised.

Two mistakes on the way. Letting any fault continue a stream across resident pages fetched 7,000 more
pages in vain for Python, so that too needs the edge. And judging only the faults at an edge let
minimap2's short reads across a boundary fetch 10,000, so now crossings must be a tenth of all misses.

A third was found only after it had landed, by a test of something else. Random records that span two
pages each make a true crossing, and the pager fetched four times as much as it had to. Such a crossing
often comes just after a miss at the record's start, which a walk's never does, and that now counts
against it.

## Slow streams

GNU sort seemed to go from 6.0 to 1.8 s with that change. It was chance: it took anything from 1.5 to
7 s with either build. Its last merge reads 60 MB of text at random, which only just fits, and two arrays
slowly. Their windows grew to 341 pages each, pushed the text out, were evicted unused and were fetched
again. A window now stops growing when 16 other faults come between two of its own, and halves at 64.
sort then took 1.4 to 1.8 s in every run, and with `--lend off` 28 s instead of 91 (one run each).

Capping all windows at 64 pages did nothing for MEGAHIT.

## Files that are mapped again

Of SPAdes's 306 large mappings, 220 are of a file that it has mapped before. Each read the disk again,
and since unsealed files are checked, twice.

| Option | Why not, or why |
|---|---|
| Keep the lease for a while | Exact, but others can tell: an `open` with `O_NONBLOCK` fails, and a deleted file keeps its space. |
| Leave small files to the kernel, and charge their size | It would mostly measure that the kernel's cache is outside the simulated disk and the limit. |
| Keep the lent copies, and trust the ctime | The rule that seals rest on. Nothing is held. |

The third was built, only for file systems known to keep that rule, and only if the ctime's tick had
passed while the lease was held. A small file's pages are lent as they arrive, since `munmap` gives no
chance to copy them. Pages from disk fell from 46,000 to 14,500. The first reads that remain take 2.3 s,
and are most of what SPAdes still loses. Also reading the next three files that it had mapped saved
0.2 s, and was dropped.

## Faults without a fetch

| Change | Effect |
|---|---|
| Runs of first touches also grow downwards | MEGAHIT's 11,800 such faults became 4,300. |
| A resident page that a scout writes to is made writable | Its 12,000 write faults became 2,500, for a tenth more dirty evictions. |
| Pages arrive writable if most are written soon after a read miss | SQLite's 110,000 write faults became 35,000 to 65,000. |

## Victims that come straight back

Nearly half of MEGAHIT's remaining stalls were on pages that had not yet left the node. It turns from one
array to the other every second or so, and a page's class follows a mean over many absences. Now, while
a fifth of all returns come within a 32nd of memory's worth of evictions, each marks its whole chunk as
used. In three pairs, wall time less processor time went from 4.1, 4.3 and 4.4 s to 3.5, 3.3 and 3.5,
and dirty evictions fell by 12% to 32%. With a threshold of a tenth bwa missed 4% more; at a fifth, no more.

## Weighing misses by their cost

A page that comes back by read-ahead costs less than one that is waited for, so the policy should
prefer to evict it. Both were throw-away patches, and neither was kept.

| Returns that count a tenth | bwa | MEGAHIT | Others |
|---|---|---|---|
| By read-ahead | | no change | With their heat reset too, minimap2 fetched 30% more. |
| By read-ahead or a scout | 0 to 8% quicker | 0.7 s slower, 12% more fetches | no change |
