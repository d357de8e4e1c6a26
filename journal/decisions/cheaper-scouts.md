# What a scout costs

**Result.** Several small changes trimmed scouts' CPU time, and a survey now holds its thread for 4 ms in place of 25. The aim of 1 to 1.5 times the program's CPU is out of this design's reach.

## The problem

Scouts took 3 to 8 times their program's CPU, where the roofline assumes 1 to 1.5. Their surveys had taken the large night's p99.9 from 5 ms to 22.

## The profile

On minimap2, scouts had 15,400 samples to the program's 4,600.

| Part | Share | What is in it |
|---|---|---|
| Translated code | About 55% | Seven more instructions for each access off the stack. Its hottest are the program's own cache misses. |
| The runtime | About 21% | Mostly cache misses, in the buckets of copies, a strand's own lines, the maps of presence and the lines' tags. None has over 4%. |
| Entering and leaving the runner | 17% | The kernel |
| The scout's own code | 7% | |

So **the roofline is out of this design's reach**: translated code alone takes about twice the program's time. Only running less of the program would get there.

## Each change

All are single runs on 16 cores beside a busy machine, and may be 15% off. minimap2 had a quarter of the night's reads, bwa half, and random-writes 15% of its steps.

| Change | Measure | Before | After |
|---|---|---|---|
| A guessing run that keeps finding pages takes turns of up to 16 slices | random-writes: the scouts' CPU, s | 14.5 | 8.2 |
| | Its time, s | 11.3 | 11.4 |
| | samtools: the scouts' CPU, s | 6.0 | 5.3, within the noise |
| Turns that were taken in advance are heard first | minimap2: the share outside the runner's code | 24% | 19% |
| That, and instructions are decoded once for the search of live registers | minimap2: the scouts' CPU, s | 34.7 | 32.3 |
| A hold of 4 ms, not 25 | p99.9 of minimap2, bwa and kallisto, ms | 14.8, 24.6, 7.9 | 7.6, 6.0, 6.0 |
| | Times of minimap2 and bwa, s | 14.4, 9.5 | 13.7, 9.3 |
| An unlinked branch takes 18 bytes of code, not 83, and 24 in the scout | Four runners' code on a small bwa, MB | 7.9, which is full | 5.5 |
| | bwa: the scouts' CPU at load 60, s | 38.7 | 41.8, so no gain |

The decoding was not measured alone, and the first row's build had it too. A short hold may spoil the survey of a program that rewrites its scratch memory quickly. None of these three showed that.

## Guessing scouts stay

They name nearly all that is foreseen for these programs. Runs that split were tried on each by the account, but not forced.

| Program | Pages that scouts named | Followed in runs that split |
|---|---|---|
| numpy | 736,000 | 16,000 |
| samtools sort | 298,000 | 0 |
| random-writes | 384,000 | 0 |
| jellyfish, cut off at 16 s | 231,000 | 6,000 |

## With no core to spare

With eight threads and nine nodes on eight cores, a quarter of bwa's reads took 16.5 s with scouts and 15.7 without. An eighth of bowtie2's took 8.3 and 9.3. Single runs cannot tell those apart, and nothing was changed.

## What binds the other tools

The target of 4 times RAM is missed. No tool's time moved beyond the noise, and [the earlier table](phantoms-on-lines.md#what-binds-other-tools) still has their rooflines.

| Tool | Seen |
|---|---|
| bowtie2 | A quarter of its reads took 17 s, with 196,000 waits for 235,000 pages. **We had meant to let leaders read input, which would not have helped:** no survey that we traced got as far as choosing a call. Most died at a load in the program's own code, 30 to 600 ms after they began, so long after the hold. Whether dropped copies or the running thread gave them bad pointers is not known. |
| kallisto | Nine pages in ten are foreseen. Its 6 million pages are 12 times its time in RAM on the link alone. |
| jellyfish | Its leaders die at one place in a library after some thousand items. But the link alone would take 40 times its time in RAM. |
| numpy | 22 to 25 s. Its one scout works for 9 s, and its thread waits as long. Several scouts for a thread are not built. |
| diamond | 154 runners named 1,350 of its 321,000 pages, since it keeps starting new threads. Passing a scout on is not built. It took 25 and 18 s here, and 25 before these changes. These runs named the index with `--index` instead of sealing a copy. |

## Not built

- One look-up for several fields behind one pointer. A store through another pointer would leave the first stale.
- Sharing translated code among a process's runners. It is most of their memory: on a node of 64 MB each has 1.4 MB of code, and 0.9 MB of all else.
