# Phantoms that wait for lines

**Result.** A scout's phantoms wait for lines in place of pages. In the large night, minimap2 went from 166 s to 41, and bwa from 32 to 17.

## The problem

In the large night minimap2 took 166 s and bwa 32. Both read lines, one round trip after another: 3.2 million waits of 176 µs in minimap2.
[Runs that split](split-at-a-call.md) named the right pages, but the node turned over too few of those. A line needs no install and no eviction.

## The design

A phantom that misses at a patched load names the line, parks, and reads it from the line cache, where it stays for the thread.
A survey needs its thread to stand, and only a fault can be left unanswered. So the node ends one wait for a line without the line.

## What each step gained

All are single cold runs on 16 cores of a busy machine, and may be 15% off. minimap2 had 55,000 pairs, a quarter of the night's, and spends about 7 s on loading and freeing its index. bwa had half of its pairs.

| Step | minimap2, s | Its waits for lines | bwa, s | Its waits for lines |
|---|---|---|---|---|
| Phantoms wait for lines, and read by `pread` | 27.4, 30.0 | 74,000, 103,000 | 18.1, or about 16 with its scouts at rest | 228,000 |
| Lines start sooner, and scouts read in place | 16.3 | 120,000 | 10.6 | 67,000 |
| A lead of 4,096 lines instead of 512 | **19.2** | 234,000 | | |
| A line that a phantom finds is kept too | 15.1 | 108,000 | | |
| The thread's place needs three signs | 15.8, 16.2 | 129,000, 89,000 | 9.9 | 44,000 |
| A run ends when its phantoms fail | 14.2 | 52,000 | | |

With `pread` and the earlier start, one large night on 32 quiet cores rose from 127 jobs an hour to 191. minimap2 took 67 s and bwa 33.

With all steps, and the rest of the node as it was at fd71d56e, it had 351: minimap2 took 40.6 s and bwa 17.3, with 86% and 76% foreseen.
Alone and cold they took 30.9 and 15.5 s, with 88% and 48%. The targets were 25 s, 14 s and 95%.
minimap2's scouts used 145 s of CPU there, which is 18 s for each thread. That build also charged successful surveys as if they had failed, which may have rested scouts.

## What was wrong

| Seen | My guess | Cause |
|---|---|---|
| minimap2 began to split after 14.5 s | The disk holds up its loading | That ended at 6.5 s. A trial of lines had failed while one thread walked the tables, and the next came 8 s later. A rest now ends when the process becomes busy, or its pages four times as quick. |
| Mapped kraken2 spent 8 s on pages | | Its trial was judged while pages filled free memory. |
| A longer lead was slower | | Phantoms found hot lines in the cache, and those left before the thread came. |
| Some threads waited for every line for seconds | Items with thousands of misses | Skewed reads share addresses. One stall was taken for a later item, the phantoms before that were ended, and their misses made more such signs. |
| After that fix, one thread in eight still did | | Only 1,026 of its 6,834 phantoms returned. Probably the thread had rebuilt its own allocator's pool under the leader's copies. A new survey cures it. |
| One of four kraken2 took 50 s instead of 20 | It had split where blind runs are better | Not reproduced, but a lone kraken2 did so for 4 s. |
| A program that checks its data got 2% of its pages ahead | No idle core, and then a wrongly linked branch | Each detour leaves the runner, but cost little fuel, so every first report came too late. It now gets 88% to 98%. |

## The account

Each thread had an account, and a page had to cost its scout under 100 µs. New threads got new trials, and a failure cost 32,768 stalls.
A process now has one account. A run earns what its misses would have taken without it, as measured, less what they took.

- Pace alone kept bwa's useless `pread` scouts at work for 52 s of CPU, probably because it had been measured in a slower phase. A run now earns no more than the waits that it spares.
- numpy split at `memcpy` and got 11,000 pages a second, and never learnt that guesses give 16,000. One thread's run now makes way for 256 stalls, at growing intervals.
- A flag that blind runs had once paid kept minimap2 from ever splitting, since they pay while it counts its minimizers.
- A survey holds its thread for 25 ms instead of 3 s, and goes on beside it.

## Not built

| Idea | Why not |
|---|---|
| Phantoms skip functions that never miss | In a profile in RAM, the vectorised alignment was about 13% of minimap2 and 2% of bwa. |
| Dividing a shared counter's items among scouts | No time. Threads that steal work at the end of a batch show the lack. |
| A leader that reads input, splitting at a loop without calls, and several scouts for a thread | No time |

## What binds other tools

With `--lines off`, from single runs on the busy machine. Those that were cut off have their pages estimated.

| Tool | Pages | At 6.6 µs each, s | What binds |
|---|---|---|---|
| diamond | 324,000 | 2 | It writes 1.6 GB, which is 8 s of the disk. It took 16.8 s. |
| samtools-sort | 380,000 | 2.5 | One thread and its guessing scout |
| numpy | About 800,000 | 5 | The same, after 5 s of the disk |
| kallisto | About 6 million | 40 | It writes 2 GB in its first 11 s. Phantoms then name nine pages in ten, and the node turned over 73,000 a second. |
| jellyfish | About 16 million | 100 | Each k-mer writes a random page. |
| bowtie2 | About 1 million | 7 | **Scouts name nearly none.** Surveys seldom end. Probably one read's scratch memory exceeds a scout's copies on a node of 256 MB. |
