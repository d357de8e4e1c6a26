# Lost lenders and shortages

These ran on AMD EPYC VMs of 8 cores with Linux 7.3, which held the job and all its nodes, and drift by up to 40%. Every answer
was right. Several figures in a cell are the runs in order. Bold figures miss their target.

## A lost lender

`bench/run large-job KIND --fail FAULT`: a job of 8 threads and 1.4 times its node has eight lenders, and the fullest of them fails.
A slow one answers after 10 ms. The figure is the job's worst second afterwards, as a share of its speed before. The target is 60%.
Waits are those of the whole job, and the highest of the cell's runs.

| Job and node | Killed | Paused | Cut off | Slow | Wait: p99.9; longest |
|---|---|---|---|---|---|
| `dependent-reads`, 1 GB | 90%, **55%**, 71% | 92%, 100%, 90% | 69%, 78%, 90% | 101%, 87%, 96% | 2.9; 10 ms |
| The same with b0467c2 | 13% | | | | 3.0; 88 ms |
| `bwa`, 1 GB | 93% | 83% | 99% | 91% | 2.0; 26 ms |
| `kraken2 --pairs 400000`, 1 GB | **51%** | **6%** | 75% | 86% | 8.1; 45 ms |
| `dependent-reads`, 8 GB | **46%** | **43%** | **45%** | 81% | 6.8; 30 ms |

- kraken2's 6% came eight seconds after the pause, as the job neared its end, and was not traced. Its first second was 62%.
- On 8 GB nodes at most 15 faults went to the disk. The job is slowed by the repair, some seconds after the failure, which moves 600 MB into
  memory that these VMs are slow to provide. That row is from a build just before the final one, with the same repair.

A lender chooses its [mirrors](../../../docs/design.md#second-copies) without knowing racks, so a page can lose both copies at once.

| Lenders killed together (`--victims`), `dependent-reads`, 1 GB | Worst second | The second after | Wait: p99.9; longest |
|---|---|---|---|
| 2 of 20 | 85%, 88% | 90%, 93% | 2.0; 10 ms |
| 3 of 8 | 10%, 24% | 78%, 76% | 5.4; 22 ms |

In the simulator, ten deaths a minute among 50 lenders did not delay the last of 150 jobs
(`pagelend-sim queue --nodes 100 --pages 4096 --demand 0.4 --jobs 3 --deaths 10`).

## A shortage

`bench/run shortage --owners 2 3 5 --jobs 15`: kraken2 jobs on nodes of 64 MB share two lenders. Cells are jobs an hour. The target is
90% of the rate without a shortage.

| Demand, as a share of idle memory | 85% | 128% | 213% |
|---|---|---|---|
| Jobs of 3 s | 2,268, 2,040 | 2,092, **1,703** | **1,789, 1,527** |
| The same jobs with b0467c2 | 519 | 485 | 348 |
| Jobs of 14 s (`--scale 5`) | 483 | **415** | 441 |

That is 83% to 92% of the rate at 128%, and 75% to 91% at 213%. Each [turn](../../../docs/epochs.md#turns-in-a-shortage) costs a job about two seconds.

`pagelend-sim queue --pages 4096` has 400 nodes work through 1,600 jobs that wait for their pages, at 120% of the other 400's memory.
This is one run, of a build before the last change to turns.

| Policy | Jobs an hour | Last finish | Worst slowdown |
|---|---|---|---|
| pagelend | **61,400** | 94 s | 9.4x |
| pagelend without turns, as b0467c2 | 46,600 | 124 s | 18.5x |
| Exact LRU | 52,200 | 110 s | 14.9x |

The target is twice exact LRU, which is more than these nodes could do with no disk read at all. Exact LRU does not share a shortage
equally among jobs that wait: a slow job's pages grow old, so it loses more of them, and the other jobs run on.
