# Figures: many nodes and large nodes

These figures are of builds before release 0.2.0.

All under the test conditions, but for the real machines. [coordinator.md](../../../docs/figures/coordinator.md) and
[herding.md](../../../docs/figures/herding.md) have the simulator's figures for 800 and 10,000 nodes.

## Large nodes

`bench/run scale full-size`, one run on an idle 8-core AMD EPYC VM. One thread reads a heap of 1.4
times its node at random, with four lenders. Then the fullest lender is killed.

| Memory of a node | 64 MiB | 1 GiB | 8 GiB |
|---|---|---|---|
| Mean wait for a fault | 166 µs | 173 µs | 190 µs |
| Nodes' CPU a fault, the owner's polling included | 220 µs | 250 µs | 280 µs |
| CPU a second with full tables and no faults: owner, lender | 3.3, 1.1 ms | 3.6, 1.0 ms | 2.7, 0.4 ms |
| The same for an epoch, which lasts 0.5, 0.5 and 2 s | 1.6, 0.5 ms | 1.8, 0.5 ms | 5.5, 0.9 ms |
| The owner's heap and buffers | 2.6 MB | 7.6 MB | 31.6 MB (0.37%) |
| A lender's, and its hosted pages | 1.9 of 24 MB | 3.0 of 258 MB | 8.3 of 1,065 MB |
| Refill: pages not resident, and their rate | 8 MB, 78 MB/s | 118 MB, 101 MB/s | 910 MB, 170 MB/s |
| Refill: read from a disk of 200 MB/s | 20 MB in 0.1 s | 254 MB in 1.2 s | 1,065 MB in 5.4 s |

Beyond a fixed 2 or 3 MB, an owner's tables take 20 bytes for each page of this job, of which two fifths have
been evicted. Once all have been (`--threads 8 --settle 200`), they take 25, and the owner has
40.2 MB, or 0.47%. A lender's take about 38 bytes for each page that it hosts, which is 0.46%. One of
2 GB or more also has up to two huge pages empty.

## Beside a large job

`bench/run scale neighbour --mib 8192`, three runs on the same VM. A small job keeps touching and
discarding a page, on a node that has room for the large one twice.

| The job of 8 GiB | The small job's longest wait |
|---|---|
| Touches its memory for the first time | 3.3 to 6.0 ms |
| Forks | 0.6 to 2.7 ms |
| Moves, discards or unmaps all of it | 0.5 to 2.4 ms |
| Pages it out, stops and continues | 11.2 to 11.7 ms |
| Exits or is killed, or its child exits | 0.4 to 3.5 ms |

## 800 nodes against 50

Half the nodes each fetch 500 pages a second of a mapped file of 80 MiB. The target is that the median wait and
the CPU a fetch at 800 nodes come within 20% of those at 50. Commit 1c58db5; medians, with ranges.

### On 95 machines

VMs of 2 cores, with round trips of about 1 ms and an MTU of 60,000. Each ran eight or nine of 800 daemons
(`pagelend node --config`, with `memory = "64M"`, `epoch = "500ms"` and `always_borrow = true`), and half of those
`pagelend-paced FILE 2380`. They formed one cluster or 16, alternately, three times each. Figures are for 20 s,
half a minute after the jobs' start, and all 2,400 jobs read the right bytes.

| | 16 clusters of 50 | One of 800 |
|---|---|---|
| Median wait | 1.19 ms (1.18 to 1.21) | 1.18 ms (1.18 to 1.20) |
| p99 | 2.8 ms (2.7 to 2.8) | 2.8 ms (2.6 to 2.8) |
| Nodes' CPU a fetch | 159 µs (154 to 160) | 158 µs (153 to 160) |

The machines were 54% idle. Their slow network would hide a difference of some tens of microseconds in the wait.

### On one machine

`bench/run scale crowd --seconds 10` on a 32-core AMD EPYC VM, three runs. The last two columns are one run each.

| Nodes | 50 | 800 | 16 times 50 (`--same-load`) | 800 with `--rate 375` |
|---|---|---|---|---|
| Start | 0.3 s | 2.0 s | 5.9 s | 1.7 s |
| Fetches a second | 13,000 | 205,000 | 207,000 | 156,000 |
| Median wait | 228 µs (227 to 233) | **787 µs** (387 to 935) | 462 µs | 279 µs |
| p99 | 0.3 ms | 7.6 ms | 4.1 ms | 2.3 ms |
| Nodes' CPU a fetch | 131 µs (126 to 139) | 118 µs (104 to 120) | 110 µs | 119 µs |

The CPU meets the target, and the wait misses it. 800 nodes use over three quarters of the cores, so faults queue for one, and
a tenth more CPU doubles the median. Five more runs gave 335 to 693 µs.

Each fetch also evicts a page. So 208,000 evictions a second is the most that real processes have reached on one
machine, of the 1.6 million that the simulator runs. When 40 of the 800 died at once, the survivors kept 98% of their
reads over the next minute (one run).

## 100 real machines

100 VMs of one core, with MTU 1500 and round trips of about 1 ms, each running `pagelend node --config`
with `memory = "64M"`, epochs of 2 s and `always_borrow = true`, since their disks are quicker than their
network. Half ran `pagelend-paced FILE 1200` for 170 s. Two lenders had 160 MB, so that they took
turns to coordinate. One run.

| Phase | Waits as the jobs saw them: p50, p99, p99.9, longest | Fewest reads of a job in a second, of 1,200 |
|---|---|---|
| No fault | 1.0, 2.8, 7.7, 17 ms | 1,192 |
| The coordinator, its heir and three more lenders lose power, for 15 s | 1.0, 3.2, 9.4, 15 ms | 1,184 |
| They come back | 1.0, 2.8, 6.5, 16 ms | 1,191 |
| 15 owners and 15 lenders are cut off, for 20 s | 1.0, 2.8, 12, 58 ms | 1,149 |
| Healed | 1.0, 2.7, 5.6, 34 ms | 1,182 |

All 50 jobs read the right bytes. Of 2.2 million fetches, 132 went to a node that lacked the page, and
2.4% of pushes were refused. A job's longest wait before a disk read began was 13 ms in the median job
and 30 ms in the worst; three jobs had one over 15 ms. All 100 nodes were members again when first
asked, 2 s after the healing.
