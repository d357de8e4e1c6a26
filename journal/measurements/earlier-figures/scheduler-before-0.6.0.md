# The scheduler

These runs had 16 cores of a virtual machine to themselves, while its other 16 were busy.

## Waiting in the queue

`bench/run queued licences turns` submits 20 kraken2 jobs of 125M to Debian's Slurm. Eight nodes of 64M run jobs and four more only lend,
so eight jobs at once ask for 1.9 times the idle memory. The two ways ran alternately, on a build in which these jobs, which have no cgroup, still got scouts.

| | Jobs an hour, three runs | Slowest job, s | Most pages that a job read from disk |
|---|---|---|---|
| [Licences](../../../docs/reference/slurm.md#the-queue) | 2,297, 2,422, 2,258 | 6.9, 7.1, 12.0 | 1, 2, 10 |
| Turns alone | 2,123, 1,508, 1,549 | 15.5, 21.2, 26.8 | 2,791, 3,055, 2,828 |

## Forecasts

`bench/run forecast` takes the forecast of a run on a node of 64M, and then runs the job on nodes of other sizes.
Each cell has the measured seconds and the forecast's error, in one run with `--scale 0.5`.

| Job | 48M | 64M | 80M | All in RAM |
|---|---|---|---|---|
| kraken2 | 3.1, +13% | 2.7, -7% | 3.3, -52% | 0.6, -8% |
| kraken2, mapped | 4.8, +15% | 4.3, -4% | 3.9, -27% | 0.5, +301% |
| minimap2 | 8.3, +97% | 8.1, -10% | 3.1, -35% | 0.9, +17% |
| bwa | 32.5, -64% | 8.9, -7% | 4.5, +10% | 2.0, +41% |

Half of the twelve forecasts for other sizes are within 30%. For `--time`, take twice the forecast if you add memory, and three times if you take some away.
The mapped job's forecast includes the first read of its index, which the run in RAM got from the kernel's cache. Large jobs and several threads were not measured.
