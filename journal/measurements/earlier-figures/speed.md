# Speed

These figures are of builds before release 0.2.0.

[benchmarks.md](../../../docs/benchmarks.md) describes each benchmark. All machines are AMD EPYC VMs with Linux 7.3 that
ran nothing else. They drift by up to 40% with their hosts' other guests, so compare within a row only.
"Released" is b0467c2. Every answer was right. Where a cell has several figures, they are the runs in order.
Bold figures miss their target, or are worse than the released build's.

## The large night

`bench/run night --large`, on 32 cores, with the builds alternated. "Now" is f566e26 here, in which jobs do not yet share
one resident copy of an index. The released build's third run was stopped after 900 s.

| | Released | Now |
|---|---|---|
| Jobs an hour | 30.9, 35.7 | 144.5, 178.5, 97.0 |
| Against the released build's median (target: 4x) | | 4.3x, 5.4x, **2.9x** |
| The machine's cores waited for its host, s in all | 124, 162 | 165, 48, 798 |
| The machine's CPU, s (128 in RAM) | 5,057, 5,381 | 2,301, 2,106, 2,216 |
| Page wait, p99, ms | 16.9, 16.9 | 4.5, 3.4, 7.2 |
| Page wait, p99.9, ms | 21.5, 22.0 | 20.5, 20.0, 21.5 |
| Page wait, maximum, ms | 76, 65 | **359, 282, 401** |
| `kraken2`, s | 309, 322 | 23, 24, 24 |
| `kraken2-mapped` | 816, 707 | 61, 48, 41 |
| Four of those | 475, 494 | 29, 22, 36 |
| `bwa` | 469, 195 | 39, 37, 47 |
| `minimap2` | 147, 168 | 111, 97, **218** |
| `random-writes` | 138, 147 | 122, 94, **173** |
| `megahit` | 8.5, 9.0 | 8.6, 7.3, 10.7 |

The gain comes from kraken2 and bwa. minimap2 and the random writes now end the night.

## One large job

`bench/run large-job KIND --seed 27`, on 8 cores, which the job, its node and eight lenders share. The node has
1 GiB, and the job has 8 threads and 1.4 GiB. Seconds.

| Job | In RAM | Released, one run | Now | Against RAM |
|---|---|---|---|---|
| `kraken2` | 3.4 | 127 | 12.7, 16.2, 13.4 | 4.0x |
| `kraken2-mapped` | 2.0 | | 15.7, 13.7, 15.0 | **7.3x** |
| Four of those on one node (`--copies 4`, seed 1) | 1.2 to 2.2 | 265 | **26.7, 41.4, 17.2** | 12x or more |
| `bwa` | 4.6 | 92 | 27.6, 29.3, 28.2 | 6.2x |
| `minimap2` | 7.9 | 134 | 124, 126, 122 | 16x |
| `random-writes` | 2.9 | 130 | 82, 124, 116 | 40x |
| `dependent-reads` | 0.4 | 23.5 | **24.1, 24.6, 23.9** | 58x |

The target for kraken2 is 5 times its time in RAM, and for four jobs 1.25 times the time of one. One thread of
the daemon receives and decrypts all pages and lines, and it is the limit in most rows.

`bench/run micro threads --seconds 3` times dependent reads on a node of 2 GB, with the builds alternated.

| Thousands of faults a second | Released | Now | Target |
|---|---|---|---|
| 8 threads | 12, 13, 15 | 27, 31, 31 | |
| 32 threads | 17, 21, 17 | **74, 63, 76** | 132 |

## A machine that is too small

`bench/run real-node kraken2 kraken2-mapped --ram 4G --pairs 50000`, by an ordinary user. The machines are real
VMs of 4 GB and one core, and the unsealed table has 5.8 GB. A plain run cannot allocate it. One run each.

| Settings | Loaded | Mapped |
|---|---|---|
| Default | 314 s | 255 s |
| `always_borrow`, and a lender loses power during the loaded job | 647 s | 703 s |

The lenders' single cores were saturated, and most faults went to the disk.

## Losing a lender

`bench/run large-job dependent-reads --fail FAULT`, on 8 cores, one run each. The figure is the job's worst second
afterwards, as a share of its speed before. With [second copies](../../../docs/design.md#second-copies), no fault went to the disk.

| The fullest lender is | Released | Now |
|---|---|---|
| Killed | 11% | 76% |
| Paused | | 62% |
| Cut off | | 86% |

## A shortage

`bench/run shortage`. Jobs an hour, one run each.

| Demand, as a share of idle memory | Released | Now |
|---|---|---|
| 100% | 665 | **623** |
| 150% | 636 | **559** |
| 200% | 401 | 568 |

## Nodes of 64 MB

`bench/run micro ROW --seconds 3`, on 8 cores, with the builds alternated.

| Row | Measure | Released | Now |
|---|---|---|---|
| `kraken2` | Seconds (0.9 in RAM) | 10.5, 10.3, 16.1 | 3.5, 5.4, 3.5 |
| `bwa` | Seconds (2.6 in RAM) | 20.4, 20.9, 41.6 | **22.3, 22.9**, 19.6 |
| `faults` | Faults a second, 1 thread | 7,300, 5,800, 7,000 | 6,800, 9,100, 7,300 |
| | 4 threads | 23,400, 24,800, 22,600 | 34,900, 36,100, 32,500 |
| | 16 threads | 42,800, 34,900, 37,400 | 79,000, 84,200, 95,200 |
| | CPU a fault with 16, µs | 98, 124, 116 | 77, 72, 63 |
| `latency` | A remote fault, median µs | 184, 182, 173 | **203, 198, 180** |
| | p99 µs | 342, 330, 277 | **374, 356, 333** |
| `sequential` | % of the link | 65, 65, 62 | **60, 75, 56** |
| `rewrite` | % of the disk | 141, 127, 126 | 144, 141, 121 |
| `crowded` | Thousands of reads a second | 332, 320, 319 | **291, 265, 250** |

A rewrite can beat the disk because part of the heap stays resident from one pass to the next. Lending pays when
the disk is slow. A node whose disk is quicker [reads that instead](../../../docs/design.md#disk-or-lender).

| `micro nvme`, seconds, one run | kraken2 | bwa | minimap2 |
|---|---|---|---|
| Lending | 7.9 | **19.1** | 8.0 |
| `--lend off` | 7.8 | 17.5 | 8.4 |

## Commands

`bench/run micro commands` on 8 cores, one run, in milliseconds.

| Command | Small | Large |
|---|---|---|
| `cluster up`, 4 and 800 nodes | 166 | 3,386 |
| `cluster down` | 226 | 558 |
| `cluster pause`, `kill`, `restart` of one node | 18, 219, 34 | 57, 292, 20 |
| `status`, and with a node paused | 10, 11 | 245, 252 |
| `run`, of `true` and of a shell with 1,000 children (plain: 711) | 16 | 1,256 |
| `volume create`, `list`, `delete`, 16 MB and 256 GB | 38, 8, 20 | 37, 7, 18 |
| `seal`, 1 MiB and 4 GiB in the page cache | 21 | 493 |
