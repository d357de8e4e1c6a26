# Speed

These ran with default options, under the [test conditions](../../../docs/benchmarks.md), on AMD EPYC VMs with 32 cores and Linux 7.3 that ran nothing else. Every job that finished had the right answer.
But for the first table of the page path, they are of release 0.4.0. [The journal](../cost-of-the-fixes.md) compares 0.5.0 with it, and [0.6.0 with 0.5.0](../cost-of-refusing.md).
Several figures in a cell are the runs in order, and bold ones miss their target.

## The nights

| `bench/run night --large`, at 5a284681 | In RAM | Paged, from cold |
|---|---|---|
| Jobs an hour, for a target of 600 | | **347, 366, 322** |
| `kraken2`, s | 3.6 | 16, 15, 16 |
| `kraken2-mapped`, s | 2.7 | 22, 23, 24 |
| Four of those on one node, s | 1.1 | 8.3, 8.6, 8.6 |
| `bwa`, s | 3.5 | 16, 17, 19 |
| `minimap2`, s | 6.9 | 57, 49, 59 |
| `random-writes`, which is not listed for lines, s | 3.8 | 43, 46, 42 |
| `megahit`, which fits, s | 6.8 | 6.9, 7.8, 7.1 |
| Page wait, p99; p99.9, ms | | 2.9, 3.6, 2.9; 21, 22, 21 |
| Longest, ms | | **72, 71**, 49 |

Release 0.3.0 made 46 jobs an hour. Release 0.2.0 made about 268, with shortcuts that could give wrong answers. Neither was alternated with these runs.

| One run each | Result | Target |
|---|---|---|
| `bench/run large-job`, warm, against RAM: kraken2; bwa; minimap2 | **3.8; 4.2; 6.6** | 3; 4; 4 |
| `bench/run night`, jobs an hour, at 9b29f05a with 150 s of waits for the host (0.3.0: about 720) | **920** | 1,500 |
| Lenders' own jobs in it: median; worst slowdown | -0.4%; **+15%** | 5%; 10% |

## Twelve tools

`bench/run tools tuning held-out --cap 60`, once, at 9b29f05a. Each needs 1.6 to 1.7 times its node, starts cold, and has no lines. The target is 4 times the time in RAM in the geometric mean, and 10 at worst.
"Over" marks a run that was ended at 60 s, and so has no checked answer.

| Tuning half | In RAM, s | Times as long | Held-out half | In RAM, s | Times as long |
|---|---|---|---|---|---|
| diamond | 5.0 | 3.2 | STAR | 5.8 | 1.7 |
| numpy | 2.8 | 7.3 | R | 4.2 | 6.1 |
| samtools sort | 1.3 | 9.4 | wtdbg2 | 6.9 | Over 8.6 |
| bowtie2 | 2.9 | **18** | mmseqs | 5.1 | **Over 11** |
| kallisto | 3.5 | **Over 17** | hisat2 | 2.3 | **23** |
| jellyfish | 2.8 | **Over 21** | Java | 2.2 | **Over 27** |
| Geometric mean | | **Over 10.6** | | | **Over 9.3** |

[The journal](../../decisions/cheaper-scouts.md) says what binds the first half.

## The page path

`bench/run shards --reads uniform`, at 42592533, on Linux 6.18 with nodes of 512 MB, in turn with 0.5.0. These are thousands of pages a second for one process, as the median of three runs with their range.
The host was busy, and took 25 to 49 s from each run of this build.

| Dependent reads | 0.5.0 | Now | Target |
|---|---|---|---|
| 64 threads, on a heap | 25 (24 to 26) | **61** (36 to 70) | 137 |
| on a mapped index | 33 (32 to 33) | **78** (51 to 86) | 137 |
| Their p99, ms: heap; index | 6.4; 7.0 | **7.1; 3.8** | 1 |
| At a fast site, on a heap | 25 (23 to 25) | **52** (48 to 63) | 200 |
| on a mapped index | 33 (24 to 35) | **93** (70 to 98) | 200 |
| on a heap with `--lend off`, at 3551ff65 | 21 (20 to 22) | 21 (20 to 21) | Two thirds of lending |
| 64 threads that write, with `nvme`, at 3551ff65 | 16 (12 to 19) | **42** (37 to 43) | 100 |
| 8 threads | 26 (26 to 28) | **25** (18 to 27) | 40 |
| The daemon's CPU for a page with 64 threads, µs | 93 to 238 | **100 to 124** | 60 |

The large night makes **260, 267 and 293** jobs an hour, [a tenth fewer than 0.5.0](../where-the-time-goes.md), since kraken2 is slower.

`bench/run micro latency link owner lender fast-site --seconds 3`, once, at b70090c8.

| Measure | Result | Target |
|---|---|---|
| One thread's remote fault: median, p99, p99.9 | 184, 434, 648 µs | |
| The owner's CPU for a page, with polling: in a scan; for those reads | **16; 131 µs** | 10 |
| At a fast site, one owner receives: one scan; four | **12.5; 16.9 Gb/s** | 25 |
| One lender serves there | **24.3 Gb/s** | 25 |

## What is slow

- One process gets at most about 50,000 pages a second that its threads wait for, and 85,000 that scouts have named. A cold mapped index loads at the speed of one disk.
- A large paged process [evicts all its pages](../../decisions/forks-of-scripts.md) at its first `fork`, and up to half at each later `system`. Shared memory [needs kernel swap](../../decisions/rpm-and-probes.md#shared-memory-stays-with-the-kernel).
- Scouts help little where threads share a counter of items, or read input every few items, as bowtie2 does, or keep being started anew, as in diamond. Those that split use three to eight times the program's CPU, and a survey can hold a thread for 4 ms.
- A job that updates a large heap at random takes over ten times its time in RAM. Its first pass is bound by the disk, and the rest by [one thread of the daemon](../../decisions/long-foresight.md).
- Since the daemon's workers have gone, a scan on a node of 64 MB is [three tenths slower](../../decisions/serving-threads.md), and warm reads of an index up to a quarter.
- On a crowded machine, scouts [sometimes fetch next to nothing](../../bugs/scouts-idle-on-a-quick-disk.md). That has been seen with `--lend off` and a very quick disk.
- On [a node of 16 GiB](large-jobs-before-0.6.0.md), a job's memory calls wait for 0.7 s as it outgrows the node.
- Beside swap, pages leave about five times slower in a container that forbids `mbind`. Memory that is read before it becomes writable is slow to fill: 20 GB took 192 s, against 11 s when it passed the limit.
- While cores are idle, a busy daemon can use eight or more of them.
- Without `racks`, two deaths at once among ten lenders at 70% load cost half of their pages a disk read. From about 80% load some pages have no protection, and so have some just after a rebuild.
  Pages that no mirror adopts are lent anew at only 32 MB/s. Shared pages stay on far lenders. Slurm's `topology.yaml` and `Include` are not read.
- With no idle core, scouts can slow a job by a tenth. `--lines` can slow a program whose working set fits: bowtie took four times as long.
- Paging is up to a third slower than in 0.4.0, probably since [another thread makes each call](../../decisions/stalls.md) that a job could hold up.
- The nights are as quick as in 0.4.0, but four mapping jobs on one node take twice as long, and the longest page wait is up to 245 ms.
- Eight readers of a mount get a third of what they got in 0.4.0, and a node's second reading through one is five times as slow.
- Keeping answered writes through a crash makes a volume's unflushed writes up to four times as slow as in 0.4.0. A sealed local index is read through the node even if the machine has it cached, at about 0.9 GB/s. [The journal](../cost-of-the-fixes.md) has the runs.

## Not measured for this release

The comparison with [kernel swap](page-waits-of-0.2.0.md) and the cost of lending on [a full cluster](gates-of-0.2.0.md) were last measured for 0.2.0.

## The other pages

| Page | Figures |
|---|---|
| [large-jobs.md](large-jobs-before-0.6.0.md) | One large job, four on one index, cold starts, a quick network |
| [fits.md](fits-before-0.6.0.md) | What pagelend costs jobs that fit |
| [cold-start.md](cold-start-before-0.6.0.md), [scheduler.md](scheduler-before-0.6.0.md) | Many nodes on one index; Slurm's queue, and forecasts |
| [faults.md](faults-before-0.6.0.md), [lost-lenders.md](../../../docs/figures/lost-lenders.md), [restarts.md](../../../docs/figures/restarts.md), [fleet.md](../../../docs/figures/fleet.md) | Right answers and speed while machines fail |
| [coordinator.md](../../../docs/figures/coordinator.md), [herding.md](herding-before-0.6.0.md) | 800 and 10,000 nodes in the simulator |
| [budget.md](../../../docs/figures/budget.md) | Memory, disk and network for 800 nodes of 64 GB |
