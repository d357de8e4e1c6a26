# Lines that keep their scouts

**Result.** Loads are redirected within a second, and scouts keep their work when that happens. Warm bwa then took 2.7 times its time in RAM. kraken2 and minimap2 still missed their targets.

## Problem

In the large night minimap2 took 40 s, and its threads waited for 118 s although scouts named 86% of its lines. In the small night bwa took 34 times its time in RAM, and minimap2 18 times.

We sampled the node's counters each second, and had each run that splits log why its thread stalled and why its scout idled.
All figures are single cold runs on 16 cores of a machine whose other 16 were busy, and may be 15% off. The small night was not timed for these changes.

## Where the time went

| Job | Before its reads | Its reads | After |
|---|---|---|---|
| minimap2, a quarter of the night's pairs | 8 s. It writes 780 MB, much of it while a walk of its tables pushes dirty pages out. | 8.5 s, at 130,000 lines a second | 2.5 s of freeing |
| bwa | 3.5 s, at the disk's speed | 1.5 s until scouts are at work, and then 8.5 s in which they use 6.5 of their 8 cores | 0.5 s |
| Mapped kraken2 | 7.6 s of the disk, in which all eight threads wait | 4 s at half speed while its heap grows and is written, and then 7 s at 2 million lines a second | 0.5 s |
| bwa on 64 MB | 0.5 s | Its trial of lines ended after 0.6 s. It then got 3,500 pages a second, against 8,000 to 11,000 lines with `--lines always`. | |
| minimap2 on 64 MB, with long reads | 1 s | Its trial ends rightly: guessing scouts get 11,500 pages a second, and lines 4,500. Surveys get stuck, and 5 of 165 phantoms returned, probably since a long read's scratch memory exceeds their copies. | 1 s |

## Causes

| Seen | Cause, by the counts | Change |
|---|---|---|
| bwa took 3 s to get its loads redirected | A patch only moves the fault to the next load of the same object. A lone thread's survey took 100 ms, and a dozen followed each other. | Until lines pay, a survey takes 15 ms and every load that it sees, and the next follows at once. All 30 are in after 0.3 to 0.7 s. |
| **That alone made things worse:** minimap2 took 22.4 s against 19.3 | Each new patch made every scout translate and survey anew, for 0.5 to 2 s. | The runtime looks up whether a load is patched, so translations and runs outlast a patch. Two kinds of exit went. |
| Two threads in eight stalled 12,000 times instead of 5,000, while their scouts idled at their full lead | The cache turns over in 0.65 s. A thread that once falls behind needs 1 s for its lead of 4,096 lines, so they leave before it comes, and it stays slow. The others then steal its items, where all scouts do the same work. | After 16 such stalls, its scout names the lead's lines again. |
| A lone bwa still lost its lines in five runs of six | Its scout needs about a second to translate and survey. | In a calm process's first trial, a failure counts a quarter while lines serve most misses. The pace must rise 1.25 times, not twice. |

A page is also no longer held back in an unusually long item, since the thread waits for all the rest of it. That was not timed apart.

bwa gets about 30 of its 54 loads redirected because the others no longer fault: 90 pages a second are left, against 70,000 lines.

## Gains

| | Before | Patches that scouts outlast, and lines named again | And the longer trial |
|---|---|---|---|
| minimap2, a quarter: s | 19.3, of which 2 were a slow start | 14.1 | |
| Its waits for lines | 74,000 | 56,000 | |
| **minimap2, whole: s** | **36.6** | | **37.4** |
| Its waits for lines, and its scouts' CPU | 369,000, 170 s | | 377,000, 152 s |
| bwa: s | 13.8 | | 13.7 |
| Six bwa on 64 MB at once, with 30% of their reads: s | | 6.5 to 13.1 | 5.3 to 10.9 |
| The same with all their reads: s | 19, 20, 22, 24, 25, 31 | | 14, 16, 16, 17, 20, 30 |
| Mapped kraken2: s | 20.4 | | 19.5, 20.1 |

**The quarter's gain did not carry over to the whole job,** and we did not find out why. The first 19.3 s was also taken under `perf` for 2 s. The large night made 342 jobs an hour at b70090c8, within its earlier range.
Mapped kraken2 now has 12 to 20 instructions redirected instead of one, for no gain. One small bwa in six still loses its lines for long.

## Phantoms that end early: not included

A third of the fuel of minimap2's phantoms, and a fifth of bwa's, is burned after their last miss.

- Ending a phantom by the instruction of its latest miss cut only a fifth of them. The last miss is one of a loop's, and looks like the others.
- Ending it when it has not missed for some fuel worked. The scout did one item in 17 whole, learnt from those what each of eight limits would save and lose at 8,000 fuel a wait, and used the best while its lead was short.
  With it, minimap2's quarter took 12.5 s against 14.1, and its scouts 28 s of CPU against 32.

That is one pair of runs, and it came too late to be tested for this release. It is about 80 lines, and the next step.

## What binds

| Job | What binds | Roofline |
|---|---|---|
| minimap2 | One scout a thread, at about 600 µs an item against the thread's 190 in RAM. A quarter of a scout's time is handing over to its runner. Then 7 s of loading and freeing. | 2.5 s of writing, and its time in RAM |
| bwa | The same: scouts take 2.2 times the program's CPU. | 3 s of writing, and its time in RAM |
| kraken2 | [The owner's loop](lines-in-bulk.md), at 2 million lines a second | The link carries 4.6 million. |
| Mapped kraken2, cold | Nothing overlaps the disk. A pair of reads has about a hundred probes, so hardly any is done before nearly all of the table has come. | 7.3 s, and its time in RAM |
| bwa on 64 MB | It still waits for a fifth of its lines. Its scout has copies for about ten phantoms at a time. | |
| minimap2 on 64 MB | A guessing run finds ten pages for each stall. | |

Warm, by `bench/run large-job`, one run each on those 16 cores:

| Job | In RAM, s | Warm, s | Times | Target |
|---|---|---|---|---|
| kraken2 | 2.9 | 9.8 | 3.4 | 3, missed |
| bwa | 4.5 | 12.0 | 2.7 | 4 |
| minimap2 | 6.7 | 43.8 | 6.5 | 4, missed |

No further program was tried for the list. [Those that were](lines-in-bulk.md) should be timed again.

## Wrong guesses

- That the small night's bwa never tried lines. It tried, and the trial ended just before they would have paid.
- That minimap2's stalls came from items that scouts skip. They skip nearly none, until threads steal work.
