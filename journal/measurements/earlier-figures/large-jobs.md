# Large jobs

Each figure is from `bench/run large-job KIND`, which [benchmarks.md](../../../docs/benchmarks.md) describes. The job has 8 threads and a sealed index of 1.4 times
its node of 1 GB. It shares an AMD EPYC VM of 8 cores with its node and eight lenders. Such VMs drift by up to 40%, so compare within a row only.
"Released" is b0467c2. Times are in seconds, in the order of the runs, and bold ones miss their target. Every answer was right.

## One job

| Job | In RAM | Released | Now | Target | Median |
|---|---|---|---|---|---|
| `kraken2` | 2.2 to 2.4 | 80 | 9.6, 9.3, 8.8 | At most 5 times RAM | 3.9 times |
| `kraken2-mapped` | 1.2 to 1.3 | Not run | **10.0, 11.8, 9.1** | At most 5 times RAM | **7.9 times** |
| `bwa` | 3.5 to 4.9 | 86 | 25.7, 24.6, 25.7 | Twice as quick as released | 3.3 times |
| `random-writes` | About 3 | 141, 138, 137 | 32, 34, 35 | Four times as quick as released | 4.1 times |
| `minimap2` | 6.9 to 8.0 | 138, 122, 127 | **72, 66, 69** | Twice as quick as released | **1.8 times** |

Only minimap2's and the random writes' runs were alternated with the released build's. The latter are of a build from shortly before, and the
final one took 28, 25 and 27 s. The released bwa ran on another VM.
A mapped table takes as long as a loaded one, but its plain run has nothing to load.

| CPU in the median run, s | Job | Daemon | Scouts | Lenders |
|---|---|---|---|---|
| `kraken2`, released | 56 | 91 | 95 | 53 |
| now | 14 | 13 | 8 | 9 |
| `bwa`, released | 41 | 59 | 60 | 23 |
| now | 50 | 30 | 1 | 21 |
| `minimap2`, released | 111 | 169 | 286 | 87 |
| now | 130 | 135 | 16 | 83 |

## A quick network and disk

With `--link-speed 100 --disk nvme`, lending must not lose to the node's own disk. The runs were alternated.

| Job | Lending | `--lend off` |
|---|---|---|
| `kraken2` | 12.3, 9.9, 9.9 | Stopped after 120 s, three times |
| `bwa` | 25.2, 22.8, 27.6 | 28.2, 33.0, 39.6 |

## Four jobs on one index

With `--copies 4`, four jobs divide the threads, the reads and the node. The target is at most 1.25 times the time of one job. The runs were alternated.

| Job | One | Four | Median |
|---|---|---|---|
| `kraken2` | 9.6, 9.3, 8.8 | 11.7, 11.0, 11.3 | 1.22 times |
| `kraken2-mapped` | 10.0, 11.8, 9.1 | 12.4 | 1.24 times |
| `bwa --pairs 8000` | 6.5, 7.1, 7.1 | **103, 19, 34** | **4.8 times** |

The part of bwa's index that it reads most only just fits beside one job's heap. Four jobs miss at least 2.5 times as often, and their time varies widely.

## From cold

With `--cold`, no node has any of the index yet. The target is the warm time plus 1.5 sequential reads of kraken2's table. One such read takes 7.3 s
for a node of 1 GB, and 14.7 s with `--memory 2G`.

| Node | Threads and pairs | Warm | Cold | Reads added |
|---|---|---|---|---|
| 1 GB | 1, 40,000 | 5.2 | 11.8 | 0.9 |
| | 8, 200,000 | 9.6, 9.3, 8.8 | 15.8, 15.0, 14.4 | 0.8 |
| | 32, 200,000 | 12.1 | 18.5 | 0.9 |
| | 8, 80,000, mapped | 10.1 | 15.1 | 0.7 |
| | The same, cold without a seal | 10.1 | 20.8 | 1.5 |
| 2 GB | 8, 200,000 | 20.4 | 33.0 | 0.9 |
| | 32, 200,000 | 22.9 | **48.4** | **1.7** |

A mapped file without a seal is read twice, to catch wrong bits from its disk. Shortly before, that row twice took 34 to 35 s.
The rows for 2 GB are of a build from minutes before the others'. With `--memory 4G`, warm, kraken2 took 30.2 and 29.4 s on the final build, against 11.8 in RAM.
No larger node was measured.
