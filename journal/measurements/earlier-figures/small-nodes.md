# Speed on small nodes, up to b0467c2

These were the published figures while jobs had one thread and nodes 64 MB. Today's are in
[speed.md](speed.md).

[benchmarks.md](../../../docs/benchmarks.md) describes each benchmark. All machines are AMD EPYC VMs with Linux 7.3
that ran nothing else. They differ by up to twice in what a wake-up costs, and drift with their hosts' other
guests, so compare within a table only.

The night's table is of 025f8f8. "Now" is d6d1430, in the two tables after it, and so are the `hdd` lending figures under
"When lending pays". Other figures name their commit where they stand. "0.1.0" is 61861c5, and "baseline" is 813d358,
the first build that did the main job. Builds were run alternately, three times each, and every answer was right.
Figures are medians, with ranges in brackets, unless each run is shown. Bold figures miss their target.

## The night

`bench/run night --seed 9 --pagelend PROGRAM`, on a 32-core machine. Each cell has the three runs in order.

![Jobs an hour, and seconds a job](small-nodes.png)

| | Baseline | 025f8f8 |
|---|---|---|
| Jobs an hour | 458, 473, 485 | 892, 1,033, 889 |
| Against the baseline, median over median (target: 2x) | | **1.88x** |
| The same, pair by pair | | **1.95x**, 2.18x, **1.83x** |
| The machine's cores waited for its host, s in all | 71, 32, 23 | 127, 13, 139 |
| Last finish, s | 393, 381, 371 | 202, 174, 203 |
| Worst job's slowdown | 288x, 281x, 279x | 41x, 36x, 44x |
| Page wait, p99, ms | 0.7, 0.7, 0.6 | 3.6, 2.7, 3.7 |
| Page wait, p99.9, ms | 8.2, 8.2, 8.2 | 16.9, 15.1, 17.9 |
| Page wait, maximum, ms | 33, 28, 26 | 42, 46, 46 |
| Lenders' slowdown, median | +1.3%, +0.3%, -1.1% | +2.2%, -0.2%, +1.3% |

The host disturbed the first and third runs of 025f8f8, and the baseline's first run less. Only the second pair
was nearly undisturbed, and only it meets the target.

Run-ahead removes most short waits, so those for the disk make up more of the rest. MEGAHIT, which takes
56 s in RAM, is nearly half of the night's work. A lender's job and its twin differ by up to a third either way
on so busy a machine: [gates.md](gates-of-0.2.0.md) measures that apart.

In a separate comparison on a 32-core machine with slow wake-ups, d6d1430 made 1,065, 1,172 and 1,123 jobs an hour:
1.17 times 0.1.0 (936, 958, 987) and 2.16 times the baseline (520, 521, 530). On another, with `--churn 10`, it made
1,285 and 1,188 after nights of 1,106 and 1,142 without (target: 90%), and the longest page wait, disk time included, was 66 ms.

## Faults a second, beside UMap

`bench/run micro faults --seconds 3 --peer PROGRAM`, on the 32-core machine that ran the churn. The peer is UMap with 16 fillers
and 4 evictors, storing pages in memcached on loopback. It encrypts nothing and keeps no copy on disk. Its CPU
leaves memcached out, and ours includes the lenders.

| Threads | 0.1.0 | Now | UMap | Against UMap | Target |
|---|---|---|---|---|---|
| 1 | 9,700 (8,300–10,800) | 7,700 (7,600–9,500) | 2,700 (2,600–3,700) | 2.9x | 2x |
| 4 | 27,900 (27,100–28,500) | 32,600 (29,900–37,100) | 12,800 (12,800–13,600) | 2.5x | |
| 16 | 29,500 (28,300–29,600) | 49,300 (47,800–52,100) | 22,400 (22,200–22,400) | **2.2x** | 6x |
| CPU a fault with 16, µs | 119 (109–120) | 108 (103–113) | 211 (210–213) | **0.51x** | 0.25x |

One thread was slower than 0.1.0 in these three pairs, and from 4% slower to 24% quicker in seven more on this and an 8-core
machine. On 8 cores (1227c3d) the ratios to UMap are 2.4x, 2.5x and 1.6x. One userfaultfd carries about 80,000
faults a second on 32 cores with no network at all, since the kernel wakes its threads one at a time.

## One job or one pattern

`bench/run micro --seconds 3`, on the same machine but for the last three rows, which had 8 cores.

| Measure | 0.1.0 | Now | Target |
|---|---|---|---|
| kraken2, s | 8.3 (8.3–9.4) | 6.7 (5.5–7.0) | 72, then 32 |
| kraken2, against `--lend off` (1,081 s, one run on 8 cores) | | 160x | 45x |
| bwa, misses | 93,000 | 91,000 | 110,000 |
| bwa, s | 14.1 (13.5–15.1) | 12.9 (12.6–12.9) | |
| Rewriting a heap, % of the disk | 131 (130–134) | 147 (135–151) | 80 |
| NBD random reads, against `--lend off` | 75x (70–90) | 88x (85–108) | 50x |
| A job that fits, % slower than plain | -1.0 (-1.7–1.8) | -0.4 (-1.2–3.2) | 3 |
| Start-up, ms | 6.2 (4.4–8.9) | 7.6 (5.7–7.7) | 10 |

A rewrite can beat the disk because part of the heap stays resident from one pass to the next.

[sharing.md](sharing.md) has the lent memory of 40 bwa jobs, and [run-ahead.md](run-ahead.md) other programs.

## One fault, and one pass

`bench/run micro latency sequential`, five times each on 8 cores and four times on 32. Neither machine is the one with slow
wake-ups, on which 1227c3d made 223 µs, 344 µs and 45%.

| Measure | Cores | 42dba82 | 521bcbe (the fault on 8 cores: d9076b5) | Target |
|---|---|---|---|---|
| Remote fault, median µs | 8 | 186 (184–187) | 163 (162–165) | 175 |
| | 32 | 187 (180–188) | 164 (162–167) | |
| Remote fault, p99 µs | 8 | 288 (256–292) | 263 (245–271) | 300 |
| | 32 | 230 (227–238) | 215 (209–230) | |
| Sequential pass, % of the link | 8 | 87 (73–88) | 87 (87–87) | 80 |
| | 32 | 74 (69–83) | 86 (86–87) | |

At 87% the link is full: an eighth of the heap could have stayed resident, and is not counted.

## When lending pays

Seconds, on 8 cores (`micro nvme kernel`). The `hdd` rows are from above, and the next two are of 521bcbe.

| | kraken2 | bwa | minimap2 |
|---|---|---|---|
| Plain, in RAM | 0.6 | 2.0 | 0.8 |
| `--disk hdd`, lending | 6.7 | 12.9 | |
| `--disk hdd`, `--lend off` | 1,081 | | |
| `--disk nvme`, lending | 4.7 (4.2–4.9) | 9.6 (9.2–9.9) | 4.1 (4.0–4.5) |
| `--disk nvme`, `--lend off` | 4.3 (4.3–4.4) | 9.8 (9.2–10.1) | 4.2 (4.0–4.4) |
| `--disk nvme`, lending, 0.1.0 | 7.5 (7.5–7.9) | 12.4 (12.3–12.9) | 5.2 (4.9–5.5) |
| The kernel's paging of the mapped index in a 64 MiB cgroup, from the VM's own fast disk (one run) | 33.5 | | |

Lending pays when the disk is slow. A node whose disk is quicker [reads that instead](../../../docs/design.md#disk-or-lender),
and loses little or nothing. So it is with a sealed index in the heap (`micro nvme-sealed`; kraken2 five times):

| `--disk nvme`, sealed | kraken2 | bwa |
|---|---|---|
| Lending, d9076b5 | 4.6 (4.5–4.9) | 10.5 (10.3–11.0) |
| `--lend off` | 4.6 (4.1–4.9) | 10.2 (10.1–10.6) |
| Lending, 42dba82 | 6.4 (6.0–7.1) | |

Pair by pair, with six more pairs, sealed kraken2 was **3% to 4%** slower with lending in the median (-3% to +11%). The gate is 3%.

## Lost packets

`bench/run micro ethernet --seconds 2`, on 8 cores: real nodes at MTU 1500. Thousands of faults a second.

| Packets lost | Random, 4 threads: 0.1.0 | 1227c3d | Sequential: 0.1.0 | 1227c3d |
|---|---|---|---|---|
| None | 26 | 31 | 85 | 79 |
| 0.01% | 26 | 31 | 1.9 | 73 |
| 0.1% | 0.09 | 27 | 1.7 | 50 |
| 1% | 0.08 | 11 | 0.09 | 12 |

## Commands

`micro commands` on 8 cores, one run, in milliseconds.

| Command | Small | Large |
|---|---|---|
| `cluster up`, 4 and 800 nodes | 110 | 1,266 |
| `cluster down` | 213 | 462 |
| `cluster pause`, `kill`, `restart` of one node | 10, 210, 16 | 42, 246, 27 |
| `status`, and with a node paused | 5, 5 | 137, 151 |
| `run`, of `true` and of a shell with 1,000 children (plain: 515) | 8 | 1,172 |
| `volume create`, `list`, `delete`, 16 MB and 256 GB | 32, 5, 12 | 32, 5, 13 |
| `seal`, 1 MiB and 4 GiB in the page cache | 21 | 377 |
