# The large night, with the new parts together

## Problem

[Runs that split](../decisions/split-at-a-call.md), [hints in bulk](../decisions/foreseen-pages.md), [workers](../decisions/pages-land-on-workers.md), images, imports and [patches by the word](../decisions/written-heaps.md) had never been timed together.

The night is a queue of seven entries on three nodes. We had taken it for jobs that all start at once. minimap2 starts when the second node falls free, so today's figure is set by bwa and minimap2 in a row.
600 an hour means a last finish at 42 s, which is about 20 s for each job and not 36.

## The nights

One run each, on 32 quiet cores, with every answer right. The first row is an earlier figure. Times are in seconds.

| Build | Jobs an hour | kraken2 | Mapped | Four on a node | bwa | minimap2 | random-writes | The machine's CPU |
|---|---|---|---|---|---|---|---|---|
| Before them | 135 | 25 | 45 | 25 | 36 | 154 | 100 | |
| Lines yield to runs that split (67fd995c) | **87** | 25 | 39 | 47, 48, 49, **264** | **77** | **211** | 93 | 3,704 |
| Listed programs stay on lines (1364e40c) | 135 | 25 | 42 | 18 to 21 | 35 | 152 | 78 | 1,397 |

**So the figure has not moved.** The two jobs that gained do not set it.

## Why splitting lost

- minimap2 fetched 7.0 million pages, against 4.8 million lines and pages. Scouts named 6.8 million, but only 33,000 came in a second, and threads still waited 966,000 times, with a median of 0.8 ms.
  Scouts used 850 s of CPU, and surveys held threads for 47 s. With perfect hints and nothing else to do, a node had turned over more than 100,000 a second. We did not find where the rest goes.
- Half of bwa's 1.0 million fetches came ahead. Its median wait was 432 µs, against 200 on lines.
- One of the four kraken2 jobs left lines and evicted 6.8 million pages. By the code, a process that had waited for its lines for 600 ms could not try them again while splitting paid.
  But that account compares splitting with waiting for each page, and never with lines.

## What binds now

| Job | Evidence | What it would take |
|---|---|---|
| minimap2 | 773 s of waits on eight threads, with a median of 176 µs, which is one round trip | Overlap, such as phantoms that wait for lines |
| kraken2, and mapped | Both get 475,000 fetches a second, and wait about a millisecond. That looks like the owner's loop. | Lines on workers, or fewer of them |
| random-writes | 35,000 pages a second, 98% of them ahead. The daemon uses 1.1 cores, and a wider window gains nothing. | Less work on the loop for a page |

A profile of the loop under random-writes, on a busy machine, had no hot spot of our own: sketches 4%, `Shelves::erase` 2%, and each other function less. A quarter was in the kernel's unlocking and switching.

## Variants

None gained, and none was kept. Three or four jobs ran at once, each on its own cluster. random-writes made 2 million steps, and minimap2 had 30,000 pairs.
In the runs marked \*, the VM waited 35 to 298 s for its host's cores, so they prove nothing. We suspect that, but did not show it, as the reason why minimap2 was cut off at 58 s, set-up included.

| Variant | random-writes, s | minimap2 on lines, s | minimap2 with `--lines off`, s |
|---|---|---|---|
| As it is | 23.2, 25.6, 25.0\* | Cut off\* | Cut off\* |
| Three times the scouts' window | 25.9, cut off\* | | |
| And hints spare a page for four leads, not 1.5 | 26.3 | | |
| That window, and a loop that polls beside its workers | 24.4 | | |
| That loop alone | 49.3\* | Cut off\* | 30.0, with 832,000 fetches |
| No workers | 47.5\* | Cut off\* | |
| Hints count as uses, and neighbours go only up to 1.25 | | | Cut off\* |
| Those neighbours, and four leads | | | Cut off\* |

## With scouts in place, lines in bulk and several evicting threads

One run each, on different VMs. Each row has all above it, so none is a gain by itself: the linked entries have those.

| Build | Jobs an hour | kraken2 | Mapped | bwa | minimap2 | random-writes | Waited for the host, s |
|---|---|---|---|---|---|---|---|
| [Phantoms on lines](../decisions/phantoms-on-lines.md) (a9f5bf9c) | 191 | 32 | 44 | 33 | 67 | 87 | |
| [Scouts in place](../decisions/scouts-in-place.md), [workers](../decisions/workers-make-every-call.md), [lines in bulk](../decisions/lines-in-bulk.md) (19c581d0) | 137 | 39 | 76 | 54 | 71 | 123 | 601 |
| [Several evicting threads](../decisions/turnover.md), and runs that keep their thread (5e431958) | 281 | 21 | 27 | 18 | 48 | 62 | 2 to 4 |
| Workers that poll (fd71d56e) | 351 | 20 | 25 | 17 | 41 | 46 | |

I blamed the second row on the workers' naps. It was largely the host, and runs that kept losing their thread.

In turn on one VM, the build before all these made 91, 120 and 129 jobs an hour, and 7ddea9d1 made 236, 398 and 339. The first pair waited 279 and 425 s for the host.

**The machine's CPU binds next.** The best night took 1,325 s of it, and 32 cores have 1,344 in the 42 s that 600 an hour allow. The programs need 194.
So daemons that poll and threads that spin now take cores from scouts, and from megahit. Surveys hold a thread for up to 25 ms, which probably is why p99.9 rose from 5 ms to 22. The wait of 156 ms was not traced.

## The last tuning before 0.4.0

The two builds ran in turn, on one quiet VM.

| Build | Jobs an hour | minimap2, s | random-writes, s | p99.9, ms |
|---|---|---|---|---|
| 28e55241 | 340, 344, 352 | 40, 41, 45 | 48, 49, 48 | 23, 22, 22 |
| [Cheaper scouts](../decisions/cheaper-scouts.md) and [lines that keep theirs](../decisions/lines-that-keep-their-scouts.md) (5a284681) | 347, 366, 322 | **57, 49, 59** | 43, 46, 42 | 21, 22, 21 |

So the night gained nothing, and minimap2 lost a third. Its threads wait longer while its scouts work less. We suspect the survey's hold of 4 ms (1a8ba027), which was tuned on cut inputs and did not lower p99.9 here either.
Try 25 ms again first. That was not timed before the release.

The guess that the machine's CPU binds was early: [a profile](daemons-cpu.md) has it idle for two fifths of the night.
