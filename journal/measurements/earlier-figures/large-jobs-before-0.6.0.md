# Large jobs

[speed.md](speed-before-0.6.0.md) has real programs on nodes of 1 GiB. This page shows what changes with the size of a node.

`bench/run scale full-size --mib 16384 1024`: 32 threads make dependent reads all over 1.4 times their node, and check each. Twelve lenders together are as large as that node, and know no racks.
All shared one otherwise idle AMD EPYC VM of 32 cores. Its disk could hold no larger job, so **no node of 32 GiB has been measured**.
This is one run, of a build from shortly before the release. The speed swung by a factor of two with no event at all. Bold figures miss their target, and every read was right.

| | 1 GiB | 16 GiB | Target |
|---|---|---|---|
| Pages a second | 30,200 | 30,600 | |
| A fault's mean wait | 793 µs | 798 µs | Within 20% |
| CPU a page, with polling: owner; lenders | 381; 83 µs | 326; 48 µs | At most 20% more |
| The owner's daemon has | 23 MiB | 121 MiB | |
| Longest standstill while the job fills and outgrows its node | **131 ms** | **710 ms** | 50 ms |
| Back at 60% after the daemon is killed and started | 0.75 s | **2.25 s** | 2 s |
| Worst of ten seconds after the fullest lender dies | **43%** | **56%** | 60% |
| The same after jobs fill a third of the lenders | **6%** | **19%** | 60% |

Another run on 1 GiB had 54,200 pages a second, waits of 502 µs, 300 and 61 µs of CPU, and a standstill of 21 ms. [The journal](../at-size.md) says what binds the misses.
