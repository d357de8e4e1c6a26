# Page waits, and kernel swap side by side

These figures are of the commit that [speed.md](speed-of-0.2.0.md) names, under the [test conditions](../../../docs/benchmarks.md). The machines are two AMD EPYC VMs
with 8 cores and Linux 7.3 that ran nothing else. They drift by up to 40% within minutes, so compare within a row only. Where a cell has
several figures, they are the runs in order. Bold figures miss their target, or are worse than those of the previous release, b0467c2.

## Real programs against kernel swap

The peer is the kernel's own swap to a ramdisk, behind the same 150 µs and 10 Gb/s. It encrypts nothing and keeps no copy on disk. Its jobs run in a
memory cgroup of 64 MiB, with the best settings that we found: `vm.page-cluster` 8, swappiness 100, and no read-ahead by address. Its driver is not in this repository.

pagelend's jobs run with `--lines auto` on a fresh cluster of nine nodes of 64 MB. The [inputs](../../../docs/benchmarks.md#inputs) have the sizes of the night's, and are
unsealed and in the page cache. The two systems alternate. Every job that finished gave the output of its plain run. The target is twice the speed of swap for each program.

| Job | Threads | In RAM, s | Kernel swap, s | pagelend, s | Speed against swap |
|---|---|---|---|---|---|
| kraken2 | 4 | 0.4 | 62.1, 61.4, 61.9 | 2.4, 2.4, 2.6 | 26x, 26x, 24x |
| bwa | 4 | 0.7 | 9.2, 10.3, 11.0 | 6.6, 5.9, 8.4 | **1.4x, 1.8x, 1.3x** |
| minimap2 | 4 | 0.5 | 11.4, 11.9, 10.9 | 4.6, 4.3, 4.5 | 2.5x, 2.8x, 2.4x |
| MEGAHIT | 4 | 15.9 | 41.9 | 40, 40, 26, 35 | **1.0x to 1.6x** |
| SPAdes | 4 | 9.0 | 16.8 | 11.1 | **1.5x** |
| kraken2 | 1 | 0.9 | 120.4 | 2.9 | 42x |
| bwa | 1 | 2.3 | 30.6 | 17.0 | **1.8x** |
| minimap2 | 1 | 0.9 | 30.6 | 8.0 | 3.8x |
| SPAdes | 1 | 26.8 | 47.0 | 23.4 | 2.0x |

With four threads, SPAdes would miss the target even at its speed in RAM. With one, its run in RAM was slower than its paged run, so the machine drifted
and that row's 2.0x settles nothing.

MEGAHIT was timed on another VM than its swap run, after [a change to lines](../../decisions/written-lines.md#what-we-got-wrong). It is still **up to a half slower**
than with `--lines off`, which takes 23 to 28 s, as b0467c2 does.

On nodes this small, each aligner was slower than in b0467c2 in three pairs of four. These runs have four threads.

| Seconds | b0467c2 | Now |
|---|---|---|
| bwa | 7.9, 7.9, 6.1, 6.4 | 7.7, **8.1, 8.3**, **6.7** |
| minimap2 | 5.4, 4.9, 4.4, 3.9 | 5.2, **5.2, 6.0**, **4.7** |

## Dependent reads against kernel swap

In `pagelend-access random 2867 32 15`, 32 threads read 1.4 times a node of 2 GB for 15 s, and check every word. Each address depends on the data
before it. The peer is the same, with a limit of 2 GiB, and the two alternate.

| | Kernel swap | pagelend | Target |
|---|---|---|---|
| Thousands of faults a second | 57.3, 55.2 | 86.5, 95.7 | 2x: **1.5x, 1.7x** |
| The machine's CPU, s | 78, 80 | 93, 92 | |

## Page waits

`bench/run micro threads crowded latency sequential unmap --seconds 3`, alternated with b0467c2 three times. Its `threads` row ran once.
[benchmarks.md](../../../docs/benchmarks.md#micro-benchmarks) describes the rows. These runs of 32 threads are shorter than those above, and on average slower.

| Row | Measure | b0467c2 | Now | Target |
|---|---|---|---|---|
| `threads` | Thousands of faults a second, 8 threads | 15.7 | 30.9, 27.9, 34.2 | |
| | The machine's CPU a wait, µs | 193 | 115, 103, 101 | |
| | Thousands of faults a second, 32 threads | 20.3 | **71.9, 61.3, 68.2** | Twice swap, or about 112 |
| | The machine's CPU a wait, µs | 184 | 76, 78, 71 | |
| `crowded` | Thousands of reads a second | 317, 370, 381 | 367, **359**, 430 | 1.5x: **1.16x, 0.97x, 1.13x** |
| | % of the reads that waited | 13.7, 13.6, 13.5 | 13.5, 13.4, 13.1 | |
| | The machine's CPU a wait, µs | 160, 139, 139 | 138, **143**, 122 | |
| `latency` | One thread's remote fault, median µs | 180, 178, 178 | 170, 180, 168 | At most 3% slower: -6%, +1%, -6% |
| | p99 | 402, 263, 292 | 264, **315**, 258 | |
| | p99.9 | 1,009, 577, 619 | 519, **652**, 536 | |
| `sequential` | % of the link | 64, 56, 65 | 82, **73, 78** | 80 |
| `unmap` | The first fault after unmapping 1.4 GB, ms | 23.9, 32.1, 36.6 | 13.4, 0.4, 16.4 | |

[The journal](../fault-cost.md) has the profiles of `threads` and `crowded`, and the designs that were tried for them.

## Not measured

- MEGAHIT with one thread, and kraken2 on a 2 GB node, against swap.
- Any of these rows on more than 8 cores.
