# Evicting neighbours together

**Result.** A victim's neighbours leave with it if their like return about as late. That gave runs of up to 7 pages, and so fewer interrupts, for hardly more misses.

**Replaced** by [sweeps](sweeps.md).

## Problem

With 16 threads the agent spent 13 µs on each eviction, nearly all of it in interrupting the job's other
cores. That bounded a process at 77,000 evictions a second, and slowed every thread that was running.
`UFFDIO_MOVE` flushes once for each contiguous run, at least on Linux 7.3, and the policy's victims were single
pages. A throw-away program on a quiet 8-core VM, in µs a page:

| Pages in a run | No other thread runs | One does | Four do |
|---|---|---|---|
| 1 | 0.98 | 11.9 | 17.0 |
| 4 | 0.41 | 3.2 | 4.5 |
| 16 | 0.25 | 0.8 | 1.2 |

A batched `process_madvise` would flush once for scattered pages, but each range then raises an event
and waits for it: see [entering-a-job.md](entering-a-job.md).

## Options

Where accesses are uniform, a victim's neighbour is as good a victim. Where they are not, it may be the
hottest page of all. The policy already measures how soon each source's victims return, so neighbours became
a third source for each class. They are taken while their rate is within a factor of the chosen victims'.

Thousands of misses on traces, with the mean run in brackets. Runs were at most 16 pages here, and are now 32.

| Factor | bwa | kraken2 | minimap2 | OLTP | P3 | P6 |
|---|---|---|---|---|---|---|
| No neighbours | 92.8 (1.2) | 436 (1.0) | 117 (1.3) | 208 (2.0) | 143 (2.0) | 244 (2.4) |
| 1.0 | 91.7 (1.3) | 434 (1.6) | 115 (1.8) | 211 (2.0) | 142 (2.7) | 243 (3.3) |
| **1.25** | 91.3 (1.4) | 442 (7.2) | 120 (6.4) | 214 (2.0) | 144 (3.1) | 241 (3.6) |
| 1.6 | 93.6 (1.4) | 436 (8.1) | 121 (8.5) | 214 (2.1) | 150 (3.5) | 250 (4.1) |
| Always | 113.0 (3.3) | 438 (8.5) | 123 (11.0) | 207 (2.3) | 149 (5.0) | 271 (6.1) |

MEGAHIT went from 164 to 156, and SPAdes from 34.8 to 37.6. Volumes take no neighbours, since their
evictions interrupt nobody.

On running nodes, one run on each of two VMs, 16 threads needed 59 and 73 µs of CPU a fault instead of 73 and 83.
Rewriting a heap went from 126–133% of the disk's speed to 135–150%, in three alternated runs, since runs of
victims are runs on disk. kraken2 with one thread did not change: its scout was the limit then.

## What failed

- On running nodes the runs were 2.3 pages long, not 7. I blamed noise in the rates, but they were all
  alike. Scouts had marked a third of all pages as used, and a marked page ended a run. Such a page now
  counts as one class hotter, and is spared only if the mark is fresh.
- That gave kraken2 runs of 5.4, and left the pointer chase at 2.3. Its scouts guess wrongly 97% of the time,
  and their sightings were believed all the same. They no longer are.
