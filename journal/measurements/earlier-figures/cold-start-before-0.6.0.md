# Cold starts from a file server

`bench/run cold_start` has 50 nodes open one index of 96 MiB at once, beside 20 idle ones, and again 10 s later. Their one server gives 100 MB/s, so one read takes 1.0 s.
The nodes have `nvme` disks. All ran at 5a284681, on one machine of 32 cores that ran nothing else. Each figure is one run, of release 0.4.0.
In 0.5.0 [an unsealed index is read twice](../cost-of-the-fixes.md#a-cold-index-mounts-and-volumes).

| Way | Reads of the file, cold | Seconds | Reads in the second wave |
|---|---|---|---|
| Mapped, too large for a node | 1.04 | 2.6 | 0 |
| The same, at random by four threads | 1.14 | **6.3** | 0 |
| Mapped, and it fits | 1.05 | 2.7 | 0 |
| Read into the heap | 1.01 | 2.3 | **0.03** |
| Read through one buffer | 1.01 | 1.7 | 0 |
| The same with `--index` and no seal | 1.00 | 2.1 | 0 |
| The same through `pagelend mount` | 1.14 | 2.4 | 0 |

The targets are 1.3 reads, 3 s and 0. In the simulator, where no node waits for a core, 50 streams read 1.00 times, in 1.04 times one read's time.
