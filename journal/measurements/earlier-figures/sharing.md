# Figures: sharing an index

These figures are of builds before release 0.2.0.

Real node processes of 64 MB under the test conditions, on a 32-core AMD EPYC VM with Linux 7.3. One
run each, while other work kept the machine's load average between 45 and 150, so read the counts
and not the times. Every job's output is compared with a plain run's. Sizes are multiples of the
90 MB index, and peaks are sampled twice a second.

## Cold start

`bench/run shared_index cold --scale 0.03 [--idle 0]`: 100 nodes start kraken2 `--memory-mapping`
together, each on 600 read pairs.

| | 20 idle nodes | No idle node |
|---|---|---|
| Pages of the index read from all disks | 1.05 | 1.02 |
| All disk reads, with the jobs' private pages | 1.25 | 2.18 |
| Most held of the index, by lenders and readers | 1.46 | 1.57 |
| The same with the jobs' private pages | 1.93 | 1.68 |
| Fetches done in one round trip | 99.96% | 99.95% |
| A later job on a fresh node: pages from disk | 0.000% | 0.018% |

With no idle node, a job's own evicted heap has nowhere to go but its disk. Private pages grow with
the job: about 0.4 MB each here, and 3 MB with 2,000 pairs.

That table is release 0.1.0's. A fault now turns to the disk after 13 ms, and three runs of commit
ee23541 with 20 idle nodes, on an 8-core VM, read 1.09 to 1.11 times the index, where 0.1.0 read 1.02.

## Cold start of a large index

`bench/run large-job kraken2-mapped --pairs 40000 [--cold] [--unsealed]`, and the like for other jobs, on a quiet 8-core VM. The node has
1 GB, and a sequential read of the index takes 7.3 s. One run each.

| Job | The disk has read the index after |
|---|---|
| kraken2, mapped or loaded | 7.3 to 7.5 s |
| bwa with 32 threads | 8.0 s |
| kraken2, mapped, without a seal, which is read twice | 15.8 s |

`bench/run shared_index passes --readers 1 --idle 8 --memory 256` reads a sealed file from start to end: at 198 MB/s from cold, and at
1,150 to 1,181 MB/s from lenders, on a link of 1,250.

## Skewed keys

`bench/run shared_index skew`: 100 readers fetch with Zipf keys, a third of which fall in one run.
There are about 118 holders.

| | Busiest holder over the mean |
|---|---|
| The first 5 s, from a cold start | 2.84 |
| The next 15 s | 1.81 |

## Churn

`bench/run shared_index churn --scale 0.03 [--idle 0]`: kraken2 runs again and again on 100 nodes
for a minute, and every 6 s a holder is killed and restarted.

| | 20 idle nodes | No idle node |
|---|---|---|
| Jobs finished, all with the right answer | 891 | 657 |
| Fetches | 14.5 million | 10.8 million |
| Sent to a node that lacked the page or was dead | 0.03% | 0.13% |
| Done in one round trip | 99.95% | 99.89% |
| Loaded from disk, the cold start included | 1.33 | 1.58 |
| Dead boots in entries, three epochs after the last death | 0 | 0 |

## An index in the heap

`bench/run shared_index heap --readers 40 [--scale 0.2]`: 40 nodes start bwa mem together, beside 20
idle ones.

| | 1,000 pairs a job | 5,000 pairs a job |
|---|---|---|
| All disk reads | 1.18 | 1.12 |
| Most held of the index | 1.38 | 1.37 |
| The same with the jobs' private pages | 1.76 | 3.56 |

`bench/run micro sharing` has 80 idle nodes and other reads for each job. On two 8-core VMs, lenders held at
most 3.35 to 3.67 times the index in four runs. The target is 2. The excess is the jobs' own reads and results, about
5 MB each, which are live and differ between jobs.

## Sealing

`time pagelend seal FILE`, with the file in the kernel's cache and 16 threads.

| File | First time | Sealed already |
|---|---|---|
| 90 MB | 0.02 s | under 0.01 s |
| 6 GiB | 1.1 s | 0.05 s |
