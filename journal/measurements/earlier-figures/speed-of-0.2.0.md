# The figures of 0.2.0

These are of release 0.2.0 at commit 6c18441, and so of jobs with lines, scouts, images and imports. One rule for when to use lines was changed after it, for MEGAHIT.
"Released" is release 0.1.0 (b0467c2). [benchmarks.md](../../../docs/benchmarks.md) describes each benchmark and the test conditions. Every answer was right.
Several figures in a cell are the runs in order, and bold ones miss their target or are worse than the released build's.

Both nights ran on an AMD EPYC VM with 32 cores and Linux 7.3 that ran nothing else.

## The large night

`bench/run night --large`: seven jobs of 8 threads, on nodes of 1 GB that start cold. The released build takes 13 minutes a run, and was **not alternated with this one**.
Its runs are from earlier on the same day, on a machine of the same kind, and a third was stopped after 900 s.

| | Released | Now | With ten deaths a minute (`--churn 10`) |
|---|---|---|---|
| Jobs an hour | 30.9, 35.7 | 246, 272, 263 | 270, 259, 229 |
| Against the target | | 7.9 times as many, for a target of 4 | 1.7% fewer in the median, for a target of 3%. The runs differ by more. |
| Last finish, s | 816, 707 | 102, 93, 96 | 93, 97, 110 |
| Worst job's slowdown against RAM | 501x in the first | 36x, 15x, 17x | 23x, 28x, 29x |
| The machine's CPU, s | 5,057, 5,381 | 1,318, 1,139, 1,181 | |
| Page wait, p99, ms | 16.9, 16.9 | 3.9, 3.0, 3.5 | 3.3, 3.8, 4.1 |
| p99.9 | 21.5, 22.0 | 21.0, 21.0, 21.0 | 21.0, 21.5, 21.0 |
| Longest | 76, 65 | 57, **168, 96** | **108, 123, 115** |

| Job, s | In RAM | Released | Now |
|---|---|---|---|
| `kraken2` | 3.6 | 309, 322 | 27, 23, 23 |
| `kraken2-mapped` | 3.1 | 816, 707 | 45, 42, 32 |
| Four of those on one node | 1.2 | 475, 494 | 27, 16, 18 |
| `bwa` | 3.8 | 469, 195 | 41, 37, 38 |
| `minimap2` | 7.1 | 147, 168 | 62, 56, 64 |
| `random-writes` | 3.8 | 138, 147 | 27, 22, 27 |
| `megahit`, which fits | 7.4 | 8.5, 9.0 | 8.6, 6.3, 8.0 |

## The night

`bench/run night`: 50 jobs of one thread, on nodes of 64 MB. The builds were alternated.

| | Released | Now | Target |
|---|---|---|---|
| Jobs an hour | 1,057, 1,045, 1,064 | 1,108, 1,070, 1,036 | 1.4 times: **1.01 times** |
| The machine's CPU beyond the programs' own, s | 1,694, 1,707, 1,697 | 1,330, 1,506, 1,571 | Half: **0.89 times** |
| Last finish, s | 170, 172, 169 | 162, 168, **174** | |
| Worst job's slowdown against RAM | 32x, 32x, 30x | 15x, 18x, 17x | |
| Page wait, p99, ms | 3.1, 2.8, 2.8 | 2.0, 2.0, 2.4 | |
| p99.9 | 15.9, 15.4, 14.8 | 8.2, 8.2, 7.8 | |
| Longest | 35, 69, 40 | 22, 29, 37 | |
| Lenders' own jobs, median slowdown | +1.2%, +2.3%, +1.1% | +1.3%, -1.2%, +0.3% | 5% |
| The worst of them | +46%, +16%, +22% | **+68%, +25%, +17%** | 10%. The best ran 15% to 20% quicker, which shows the noise. |

## Against kernel swap

With four threads on 64 MB, kraken2 runs 26 times as fast as on the kernel's own swap to remote memory, and minimap2 2.5 times. bwa, SPAdes and MEGAHIT
run **1.0 to 1.8 times** as fast, against a target of 2. [page-waits.md](page-waits-of-0.2.0.md) has the method and the runs.

## A machine that is too small

An ordinary user ran a self-checking program of 9.5 GB with two threads on VMs of 8 GB, which had the Debian package and five lenders. A plain run cannot
allocate it. These machines' disks are quicker than their network. There was one run of each, and they overlapped.

| Job | Default settings | `always_borrow` |
|---|---|---|
| In a bubblewrap container, with the agent | 45 s, with 25% of its pages from lenders | 95 s, with 99.9% |
| Statically linked, with kernel swap | 172 s, with 0.2% | 562 s, with 99.8% |
