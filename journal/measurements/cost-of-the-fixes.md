# What the fixes to 0.4.0 cost

fd1fbe3e and b6a93b94 ran alternately, three times each, on 32 cores of an AMD EPYC that did nothing else. Later fixes are not in these figures.
The command was `bench/run micro --seconds 1 latency kraken2 index-reads volume-loads`. The last row is `dd bs=128k` as a job, on a sealed file of 1 GiB.

| Measure | 0.4.0 | With the fixes | Change of the median |
|---|---|---|---|
| A remote fault, median µs | 212, 219, 193 | 183, 203, 199 | Within the noise |
| kraken2, s | 2.67, 2.95, 2.50 | 2.45, 2.62, 2.63 | Within the noise |
| A cold index in a job, MB/s | 198, 199, 199 | 200, 199, 200 | None |
| Warm, by 1 MiB | 1,153, 1,119, 1,114 | 1,163, 1,101, 1,148 | Within the noise |
| Warm, by 4 KiB | 567, 624, 632 | 436, 421, 394 | **-33%** |
| Warm through a mount, by 1 MiB | 1,092, 921, 899 | 339, 717, 810 | **-22%** |
| The same with 8 readers | 987, 807, 952 | 588, 878, 777 | **-18%** |
| The same by 4 KiB | 122, 117, 120 | 133, 117, 118 | Within the noise |
| `nbdcopy` into a volume, MB/s | 181, 181, 181 | 147, 144, 145 | **-20%** |
| Writes of 1 MiB at depth 1, MB/s | 193, 195, 194 | 49, 49, 49 | **-75%** |
| At depth 32 | 163, 162, 163 | 126, 126, 126 | **-23%** |
| Writes of 4 KiB at depth 1, a second | 4,482, 4,683, 4,758 | 2,990, 3,239, 2,940 | **-36%** |
| At depth 32 | 19,289, 19,360, 19,246 | 6,132, 5,908, 5,833 | **-69%** |
| 70% reads at depth 32 | 62,127, 62,299, 63,335 | 15,337, 16,422, 14,734 | **-75%** |
| Writes that are each flushed | 20, 20, 20 | 20, 20, 20 | None |
| Reads of 4 KiB at depth 32 | 86,689, 89,721, 110,869 | 93,785, 101,578, 99,824 | Within the noise |
| A sealed local index that the machine has cached, GB/s | 6.7, 5.7, 5.9 | 0.90, 0.97, 0.86 | **-85%** |

Writers now wait when [the kept writes](../decisions/unsaved-writes.md) have no room, so a commit's time bounds them. A cached sealed file used to be read unchecked.
Both fixes stay, and nothing was tuned.

Not measured: jobs that fit, and the start of a Slurm step, which now asks the controller.

## With stalls and the encrypted scratch

fd1fbe3e and 72cbc3f2 ran in the same way, with `bench/run micro --seconds 1 faults latency sequential rewrite kraken2 volume-loads`.

| Measure | 0.4.0 | With the fixes | Change of the median |
|---|---|---|---|
| Faults a second, 1 thread | 6,578, 6,491, 5,806 | 5,404, 4,447, 4,234 | **-31%** |
| 4 threads | 23,585, 23,028, 21,049 | 17,032, 17,498, 15,956 | **-26%** |
| 16 threads | 42,407, 37,558, 35,937 | 33,990, 16,668, 32,330 | **-14%** |
| A remote fault, median µs | 191, 194, 193 | 210, 200, 224 | **+9%** |
| Its 99th percentile | 489, 504, 535 | 625, 543, 755 | **+24%** |
| A scan from lenders, MB/s | 864, 850, 656 | 656, 633, 588 | **-25%** |
| A rewrite, MB/s | 209, 194, 148 | 149, 150, 125 | **-23%** |
| kraken2, s | 2.44, 2.51, 2.67 | 2.75, 2.95, 3.28 | **+18%** |
| `nbdcopy` into a volume, MB/s | 182, 182, 181 | 145, 144, 146 | **-20%** |
| Writes of 1 MiB at depth 1, MB/s | 193, 196, 195 | 49, 49, 48 | **-75%** |
| Writes of 4 KiB at depth 1, a second | 4,618, 4,620, 4,406 | 2,374, 2,044, 2,593 | **-49%** |
| At depth 32 | 19,171, 19,250, 19,261 | 6,006, 5,398, 5,568 | **-71%** |
| Reads of 4 KiB at depth 32 | 72,066, 97,588, 81,460 | 96,666, 89,041, 97,820 | Within the noise |

Most of the paging's loss is probably the [hand-over of each call](../decisions/stalls.md), but no fix was timed alone. Reads of indexes, strict volumes and a cluster that has changed its key were not timed.

## With comparisons between nodes, sleepers and checked copies

fd1fbe3e and f89bbc25 ran with the same command. The host was noisy: 0.4.0's own runs differ by up to four times, so only the marked rows show a change.

| Measure | 0.4.0 | With the fixes | Change of the median |
|---|---|---|---|
| Faults a second, 1 thread | 6,547, 3,778, 4,006 | 1,818, 5,441, 3,626 | -9% |
| 4 threads | 22,039, 15,411, 5,653 | 3,954, 19,469, 14,306 | -7% |
| 16 threads | 38,323, 16,677, 32,131 | 8,869, 39,498, 14,386 | -55% |
| A scan from lenders, MB/s | 621, 549, 734 | 378, 645, 513 | -17% |
| A rewrite, MB/s | 245, 150, 188 | 79, 147, 130 | **-31%** |
| kraken2, s | 2.50, 3.35, 2.30 | 3.70, 2.93, 3.06 | +22% |
| `nbdcopy` into a volume, MB/s | 180, 179, 182 | 142, 146, 146 | **-19%** |
| Writes of 1 MiB at depth 1, MB/s | 179, 192, 194 | 47, 49, 47 | **-76%** |
| Writes of 4 KiB at depth 32, a second | 9,943, 17,203, 19,244 | 5,441, 4,780, 5,351 | **-69%** |
| Writes that are each flushed | 20, 20, 20 | 20, 20, 20 | None |

## The nights

fd1fbe3e and 4ab49843 ran alternately, each `bench/run night --large` and then `bench/run night`. Every answer was right. In 0.4.0's first round the machine waited long for its host.

| Measure | 0.4.0 | With the fixes | Change of the median |
|---|---|---|---|
| The large night, jobs an hour | 242, 242, 287 | 267, 247, 271 | Within the noise |
| Its four mapping jobs on one node, s | 12.9, 9.8, 8.6 | 21.4, 21.1, 19.3 | **+115%** |
| Its page waits, 99th percentile, ms | 5.0, 3.3, 3.1 | 5.5, 4.2, 4.2 | Within the noise |
| The longest, ms | 57, 73, 57 | 149, 245, 64 | **+160%** |
| The night, jobs an hour | 604, 1,131, 949 | 976, 1,020, 998 | Within the noise |
| Its longest page wait, ms | 74, 58, 60 | 43, 38, 165 | Within the noise |

Neither loss was traced. Both builds [wait over 50 ms](../bugs/faults-wait-over-50-ms.md) in every large night.

## A cold index, mounts and volumes

fd1fbe3e and ebc7e0f4 ran alternately, with `bench/run cold_start --pause 2 --ways map read named mount` and `bench/run micro --seconds 1 index-reads volume-loads`.

| Measure | 0.4.0 | With the fixes | Change of the median |
|---|---|---|---|
| 50 nodes map a cold sealed index: reads of the file | 1.05, 1.05, 1.10 | 1.03, 1.03, 1.05 | None |
| Its seconds | 2.4, 2.9, 2.7 | 2.8, 2.6, 2.7 | Within the noise |
| They read it into their heaps, s | 2.3, 2.7, 2.6 | 2.4, 2.6, 2.7 | Within the noise |
| Unsealed: reads of the file | 1.00, 1.01, 1.03 | 2.00, 2.01, 2.00 | **+98%** |
| Its seconds | 2.1, 2.1, 2.2 | 3.6, 3.7, 4.0 | **+76%** |
| Through mounts, s | 2.3, 2.6, 2.5 | 2.7, 2.9, 2.7 | +8% |
| Their second wave, s | 0.4, 0.4, 0.3 | 1.9, 2.0, 2.2 | **+400%** |
| One mount, warm, by 1 MiB, MB/s | 1,052, 946, 954 | 819, 807, 720 | **-15%** |
| The same with 8 readers | 944, 939, 979 | 295, 335, 317 | **-66%** |
| The same by 4 KiB | 127, 130, 138 | 124, 137, 125 | Within the noise |
| `nbdcopy` into a volume, MB/s | 182, 182, 182 | 144, 145, 145 | **-20%** |
| Writes of 1 MiB at depth 1, MB/s | 194, 195, 195 | 49, 49, 49 | **-75%** |
| Writes of 4 KiB at depth 1, a second | 4,731, 4,815, 4,624 | 2,123, 2,138, 2,314 | **-55%** |
| At depth 32 | 19,313, 18,999, 18,780 | 5,842, 6,066, 6,100 | **-68%** |
| Writes that are each flushed | 20, 20, 20 | 20, 20, 20 | None |

A server's unsealed index is [read twice on purpose](../bugs/first-read-is-believed.md). The mounts' losses were not traced. The few fixes that followed ebc7e0f4 are in no figure.
