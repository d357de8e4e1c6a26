# Turning over scattered pages that are foreseen

**Result.** With perfect hints, one process turned over about 113,000 scattered pages a second, against 87,000 while a hint counted as a use. The link's 152,000 was missed by a quarter.

**Partly replaced.** Victims are now chosen by [sweeps](sweeps.md).

## Problem

Scouts name misses thousands ahead, so one process should take scattered pages at the link's rate of 152,000 a second. With perfect hints it took about 50,000 on a busy machine.
Victims came in runs of 2.1, each run interrupts every thread that runs, and each hint cost a callback and three system calls.

The driver is in ade10f5d, with the switches: `bench/hints/run.sh 500`. Eight threads read 1.4 times a node of 1 GB evenly, check each word, and tell the daemon of each read 500 ahead.

## What each change gains by itself

Three runs of each in turn, on 32 quiet cores under the test conditions. The figures are of the last whole second of eight, and some were still rising.

| Variant | Thousands of pages a second | Pages in a run |
|---|---|---|
| **All changes** | 113, 106, 124 | 7.0 |
| A hint counts as a use of the page, as before | 102, 87, 68 | 2.7 to 3.2 |
| Batches of 256, as before, and not 768 | 96, 97, 106 | 6.2 |
| Cheap victims never go first for the disk's sake, as before | 105, 109, 111 | 7.1 |
| They always may | 124, 119, 125 | 7.3 |
| Twice the pages in flight, and twice the free memory | 124, 103, 124 | 6.3 |

**The target is missed by a quarter.** The agent's thread is busy for 83% to 89% of the time, at 7 to 8 µs a page. The loop polls, so its 99% says nothing. Keeping proofs of access
for the next guesses was not timed alone.

## Victims

A hint used to make its page one class hotter, and spare it for a twentieth of memory's turnover. So a sixth of all pages ended runs. Now it only spares the page, for 1.5 times the
scouts' lead. And while misses are foreseen nobody waits for them, so a neighbour may go although it returns 2.5 times as soon as other victims, and not 1.25.

The policy alone, on Valgrind's traces of the large jobs with fewer reads, in 1 GB and with a lead of 2,048 misses. Thousands of misses; of those that were not foreseen; pages in a run.

| Hints | Even, 1.4 times | Even, twice | minimap2 | bwa |
|---|---|---|---|---|
| None | 648; 648; 11.3 | 1,065; 1,065; 4.1 | 896; 896; 2.0 | 321; 321; 1.9 |
| Of absent pages only | 672; 39; 10.7 | 1,083; 35; 3.9 | 943; 74; 1.9 | 336; 34; 1.9 |
| Counted as uses | 634; 1; 2.8 | 1,050; 1; 2.5 | 810; 22; 1.6 | 272; 4; 1.8 |
| They spare the page | 647; 14; 7.8 | 1,065; 17; 3.9 | 886; 2; 2.0 | 326; 1; 1.7 |
| **And neighbours up to 2.5** | 647; 14; 8.0 | 1,064; 17; 3.9 | 984; 2; 5.7 | 295; 1; 1.9 |

So minimap2 pays a fifth more misses for a third of the interruptions. bwa loses 8% and gains nothing: it uses most of its resident pages within any lead. Some foreseen pages of even
reads still go early, 2% of the misses, and we did not find why. At twice the memory the holes keep runs short.

While victims wait for the disk, pages that need no write may go first. That gained only about 6% of the reads in the first four seconds, which stay at the disk's 24,000 pages a second.
We suspect that the victims of the filling, which could not return, make all others look bad for a while. We feared that letting them always go first would leave a heap dirty and its runs short. The driver
did not show that, and was no slower so.

## What failed, or was not built

- Passing over a victim whose run would be short, up to eight times, took even reads from runs of 8.9 to 11, and minimap2 from 2.1 to 2.2, for twice the look-ups. Runs of up to 128 gained as little.
- **Further agent threads** are the way past 7 µs. But the node counts a process's threads, runs just the agent's in a stopped process, and the move's turn has one holder. By a profile on a busy machine,
  the agent spends 32% on moves, 14% on `MADV_FREE` and 42% on `MADV_PAGEOUT`. Those two are the [check for references](pins.md).
- `MADV_PAGEOUT` flushes many times in a batch, which is 12% of the agent's time. Taking the staging area's access away first should make that once, but it would then count as hidden memory, and could be refused its access again under `RLIMIT_DATA`.
- **Halves** were not built. They save only the link, which is not yet full. They would also need a further state of a page, and charges by the half.

## Why minimap2 went from 58 s to 136

This is from [the runs of that time](look-ahead.md), and was not measured again. The change that brought looking ahead took the job from 122–138 s to 66–72, and its waits with lines from 800,000 to 240,000 for 55,000 pairs.
0.3.0 deleted it, and is back at the first figure. Its 3.2 million misses are again waited for one by one, which is 400,000 round trips on each thread, whether they bring pages or lines.
