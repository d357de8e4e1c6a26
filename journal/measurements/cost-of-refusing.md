# What refusing in doubt costs

**Result.** The large night is as quick as in 0.5.0, within its noise. A short kraken2 job is 13% slower in the median. Several costs were seen only on a busy machine, or not timed.

Builds ran alternately, three times each, with default options, on 32 cores of an AMD EPYC that did nothing else. No fix was timed alone.

## The large night

`bench/run night --large`, for 1b10f68b and 6cca3779. The latter has the fixes' first form and the layers, but not what their testers added. Every answer was right.

| Measure | 0.5.0 | With the fixes |
|---|---|---|
| Jobs an hour | 258, 284, 264 | 285, 296, 240 |
| The last finish, s | 98, 89, 95 | 88, 85, 105 |
| The worst job, in times its time in RAM | 19, 18, 17 | 20, 19, 18 |
| `bwa`, s | 30.5, 18.6, 26.1 | 19.5, 18.2, 22.2 |
| `kraken2`, s | 20.2, 17.4, 17.6 | 17.2, 18.6, 17.6 |
| `kraken2-mapped`, s | 32.2, 24.3, 24.1 | 26.3, 23.6, 27.4 |
| Four of those on one node, s | 20.2, 18.8, 18.2 | 20.9, 19.5, 19.6 |
| `minimap2`, s | 67, 70, 71 | 69, 66, 83 |
| `random-writes`, s | 52, 52, 51 | 50, 51, 50 |
| Page waits, 99th percentile, ms | 4.6, 4.2, 4.2 | 4.4, 4.4, 3.8 |
| The longest, ms | 88, 57, 60 | 80, 105, 64 |
| The machine's waits for its host, s | 3.6, 2.5, 3.6 | 1.9, 3.0, 1.6 |

The night's indexes are sealed and overflow their nodes, and its aligners are Debian's builds. So it meets few of the new refusals, and says little about jobs that do.

## Small jobs

`bench/run micro --seconds 1 faults latency kraken2`, for 1b10f68b and 10ee9824.

| Measure | 0.5.0 | With the fixes | Change of the median |
|---|---|---|---|
| Faults a second, 1 thread | 5,179, 4,726, 5,242 | 4,628, 4,600, 4,383 | **-11%** |
| 4 threads | 17,659, 16,586, 15,675 | 16,012, 18,361, 15,714 | Within the noise |
| 16 threads | 38,361, 34,546, 17,164 | 36,013, 38,910, 27,531 | Within the noise |
| A remote fault, median µs | 197, 213, 228 | 204, 203, 221 | Within the noise |
| kraken2, s | 2.46, 2.76, 2.81 | 2.75, 3.11, 3.75 | **+13%** |
| The machine's waits for its host, s | 0.07, 0.23, 0.73 | 0.15, 0.14, 2.05 | |

Neither loss was traced. kraken2's misses are unchanged, so the digests and the search of its code before lines and scouts start are the first suspects.
The same runs were to time `fitting` and `index-reads` too. Their limit of 110 s was a wrong guess, and ended each run inside `fitting`, for both builds.

## Seen on a busy machine only

| Case | 0.5.0 | With the fixes | Entry |
|---|---|---|---|
| A job on a local index of 128 MiB that fits: the first; the next | 0.24 to 0.56 s | 1.05 to 1.46 s; 0.70 to 1.17 s | [checked-copies](../decisions/checked-copies.md) |
| A lone read of a strict volume | 14 µs | 370 µs | [volume-format-3](../decisions/volume-format-3.md) |
| The start of Python with two libraries | 102 ms | 125 ms | [bug-raw-mprotect-undone](../bugs/raw-mprotect-undone.md) |

Not timed: reads of indexes and mounts on a quiet machine, jobs that fit, and programs that have lost their scouts or lines.
