# What the fixes of 0.3.0 cost

Both builds ran with their defaults, alternately, on an AMD EPYC VM with 32 cores that ran nothing else. Every answer was right. Most of the cost is probably that
[lines](../../../docs/lines.md), [scouts](../../../docs/run-ahead.md), [images](../../../docs/reference/sharing.md#one-copy-a-node) and imports are now off. The new build was not timed with them on.

| `bench/run night --large` | 0.2.0 (ca61419) | 36eb416 |
|---|---|---|
| Jobs an hour | 271, 237, 268 | **45.8, 45.3, 45.6** |
| `kraken2`, s (3.0 in RAM) | 25, 26, 24 | **284, 286, 289** |
| `kraken2-mapped`, s (2.2) | 48, 59, 38 | **414, 417, 419** |
| Four of those on one node, s (0.9) | 16, 22, 19 | **468, 470, 465** |
| `bwa`, s (3.0) | 38, 44, 36 | **46, 50, 49** |
| `minimap2`, s (5.9) | 55, 62, 58 | **139, 136, 134** |
| `random-writes`, s (2.6) | 25, 27, 26 | **136, 139, 134** |
| `megahit`, which fits, s (5.3) | 7.4, 8.5, 7.8 | 6.8, 6.9, 7.0 |
| Page wait, p99, ms | 3.3, 3.7, 3.5 | 0.9, 0.9, 0.9 |
| Longest, ms | 232, 129, 82 | 29, 32, 28 |

The VM's cores waited for their host's for 1, 55 and 3 s in all during the old build's runs, and for 9, 8 and 8 s during the new one's.

| `bench/run night` | 0.2.0 | eefdcfb |
|---|---|---|
| Jobs an hour | 907, 1,016, 1,084 | **640, 698, 718** |
| Last finish, s | 198, 177, 166 | **282, 258, 251** |
| The machine's CPU, s | 3,659, 3,341, 3,254 | **5,186, 4,904, 4,900** |
| Worst job's slowdown against RAM | 26x, 22x, 20x | **240x, 216x, 209x** |
| Page wait, p99, ms | 3.2, 2.6, 2.2 | 1.1, 0.9, 0.8 |
| Longest, ms | 28, 26, 38 | 38, 22, 19 |
| The cores' waits for their host's, s | 188, 63, 11 | 144, 20, 8 |

| `bench/run night --short`, and `micro faults latency --seconds 4` | 0.2.0 | 6b84f24 |
|---|---|---|
| Jobs an hour in the short night | 22,200, 21,500, 21,500 | **14,400, 13,800, 13,600** |
| Its worst job's slowdown against RAM | 25x, 32x, 31x | **119x, 129x, 123x** |
| Thousands of faults a second, 1 thread | 6.7, 6.7, 7.2 | 7.6, 6.7, 6.8 |
| 4 threads | 20.0, 17.3, 18.5 | 19.8, 18.8, 17.7 |
| 16 threads | 99.0, 98.2, 89.8 | **42.9, 40.5, 40.3** |
| One remote fault, median, µs | 186, 190, 186 | 185, 178, 190 |
| p99.9 | 733, 809, 833 | 641, 688, 779 |

The fixes of [failed unmaps](../../bugs/failed-unmap-zeroes-pages.md) and the gate make some calls slower. A small loop that is not in the repository made 20,000 of each, beside a job of 96 MiB on a node of 64.

| µs a call | Plain | ce14874, before them | afbfc3f |
|---|---|---|---|
| `mmap`, a touch and `munmap` in a paged process | 7 to 14 | 146, 134, 151 | **197, 295, 182** |
| `MAP_FIXED` and a touch | 7 to 14 | 134, 116, 125 | **191, 303, 186** |
| `open` and `close` of a paged file, from outside | 3 | 3.1, 3.9, 3.0 | **190, 224, 181** |

[Whole core files](../../bugs/core-has-zeros.md) slow writes to evicted pages while `ulimit -c` allows one, and a FLUSH takes a third sync. On kernels with
[soft-dirty bits](../../bugs/soft-dirty-bits.md), such as Debian's, each run of dirty victims takes one more call. The kernel of these runs has none.

How much of the loss with 16 threads is that of lines was not measured.
