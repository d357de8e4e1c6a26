# The baseline, and how the night is measured

`baseline` is **813d358**, the first commit on which the main job was checked from start to finish.
Later versions are timed against it, alternately, by one checkout's `bench/run night --pagelend`.

## What was checked on it

| Check | Result |
|---|---|
| kraken2 (heap and mapped), bwa, minimap2, MEGAHIT, SPAdes at full size, one thread and several | 12 of 12 gave the plain run's output |
| Job and node in /proc, less 10 MB a process | 56.6 to 62.2 MiB of 64 |
| A lender and the coordinator killed, or paused and woken | no output changed (`test_genomics.py`, on commits just before and after) |
| 4 VMs from `pagelend node --config`, MTU 1500, an ordinary user | kraken2 right through a pause, the coordinator's power loss and a partition; median wait 1.3 ms |
| kraken2 in at most 110 s | 106.5, 108.0, 111.4 s on a quiet machine; 111 and 113 s on a loaded one; 109, 113, 131 s on 8-core VMs |

So the 110 s holds in the median on a quiet machine, with no margin. SPAdes also had up to 28 MB of
its own writable temporary files mapped, which the kernel pages and the report names.

## Its figures

A quiet 32-core AMD EPYC VM, three runs: **520 jobs an hour** (507 to 522), last finish 346 s, worst
slowdown 281x, waits p99 608 µs, p99.9 8.2 ms, maximum 26 ms.

| Mean of a job | Wall s | Plain s | Waiting in the daemon s | Remote faults | Disk faults |
|---|---|---|---|---|---|
| kraken2 | 147 | 0.7 | 103 | 438,000 | 65 |
| bwa | 116 | 2.4 | 77 | 322,000 | 71 |
| MEGAHIT | 117 | 54 | 26 | 192,000 | 9 |
| SPAdes | 44 | 20 | 15 | 83,000 | 5,400 |
| minimap2 | 39 | 1.1 | 26 | 150,000 | 11 |

The guess had been that the disk would be the enemy. With idle memory to spare it was not: only
SPAdes touched it. The time went to one thread waiting for one page at a time, and 70 to 100 µs of
every fault lay outside the daemon's own clock, in waking it and then the job. That pointed at
overlapping misses (kraken2, minimap2) and at better ages (bwa missed as often as FIFO does).

Run-ahead alone (7e4ba18) gave 953 jobs an hour (936 to 961). It left the two assemblers with two
thirds of the night, and made SPAdes slower (53 s, 19,000 disk faults).

## Choices in the benchmark

- **Length.** Twelve rounds of five jobs were first planned. Single jobs added up to 397 s a round,
  so ten were taken, for about 300 s. Sixteen at once slow each other by a third, so it is 346 s.
  The mix is frozen there.
- **Jobs an hour** is jobs over the last finish. The rate while all workers are busy is a fifth
  higher at the baseline and a third higher later, since one MEGAHIT ends the night nearly alone.
  It would flatter every gain, so it is printed but is not the headline.
- **One popular index, with programs in equal numbers.** kraken2's ten jobs share one index. bwa and
  minimap2 have four each, from shifted windows of one genome.
- **Lenders' slowdown.** Against a plain run made earlier, the machine's load would count as the
  cost of lending. So each own job has a twin, started at the same moment on a cluster that does
  not lend. The median is then steady (-1.1% to +1.4% in six nights). The worst of 40 to 60 pairs
  is +18% to +25%, and the best ratio is printed to show how much of that is the machine's noise.

## Measurements that were wrong at first

- fio with `--verify` replays one pass's offsets. Those cover 63% of a volume and so fit the node:
  `--lend off` seemed to reach 4,000 reads a second from a disk that serves 500. Reading without
  `--verify`, and checking every block afterwards, gives 1,610.
- The kernel's paging seemed to run kraken2 in 6 s with 26,000 misses. Other processes had the same
  file cached, outside the cgroup. On a cold private copy it took 65 s and 738,000 misses.
- Read-ahead pages were counted twice, since the report's remote and disk faults include them.
- The /proc check first failed by 2 MB, and the job was not at fault: the daemon had 10 MB of code
  resident. It now trims that.
