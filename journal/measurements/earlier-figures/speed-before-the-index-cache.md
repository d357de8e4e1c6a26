# Speed before the index cache and the new page path

These ran on an AMD EPYC VM with 32 cores and Linux 7.3 that ran nothing else. Every answer was right. Release 0.3.0's large night is from another day on the same kind of machine, and was **not alternated** with this one.

| `bench/run night --large` | 0.3.0 (36eb416) | 6def07d8 |
|---|---|---|
| Jobs an hour | 45.8, 45.3, 45.6 | 129, 135, 135 |
| `kraken2`, s (3.3 in RAM) | 284, 286, 289 | 33, 24, 25 |
| `kraken2-mapped`, s (2.5) | 414, 417, 419 | 45, 51, 35 |
| Four of those on one node, s (1.1) | 468, 470, 465 | 25, 25, 21 |
| `bwa`, s (3.2) | 46, 50, 49 | 37, 36, 32 |
| `minimap2`, s (6.2) | 139, 136, 134 | **158, 150, 154** |
| `random-writes`, which is not listed for lines, s (2.8) | 136, 139, 134 | 111, 99, 100 |
| `megahit`, which fits, s (7.1) | 6.8, 6.9, 7.0 | **8.8, 8.3, 7.2** |
| Page wait, p99, ms | 0.9, 0.9, 0.9 | **3.3, 3.0, 2.9** |
| Longest, ms | 29, 32, 28 | **351, 352, 358** |

minimap2 decides when the night ends. Release 0.2.0 made 237 to 271 jobs an hour, with shortcuts that could give wrong answers. In the three runs, the VM's cores waited for their host's for 10, 17 and 1 s in all.

| `bench/run night`, alternated | 0.3.0 | e538b754 |
|---|---|---|
| Jobs an hour | 709, 725, 724 | 1,033, 1,047, 1,104 |
| The machine's CPU, s | 4,907, 4,853, 4,899 | 3,390, 3,338, 3,090 |
| Worst job's slowdown against RAM | 253x, 256x, 253x | 28x, 25x, 24x |
| Page wait, p99, ms | 0.8, 0.8, 0.8 | **1.9, 1.8, 1.6** |
| Longest, ms | 17, 19, 21 | **36, 26, 36** |
| Lenders' own jobs, median slowdown | -0.1%, -1.2%, +1.4% | +0.4%, -0.3%, +1.2% |
| The worst of them, for a target of 10% | **+49%, +43%, +34%** | **+12%, +21%, +33%** |
| The cores' waits for their host's, s | 5, 6, 6 | 37, 15, 3 |

`make demo` paged for 2 s in each of three runs.
