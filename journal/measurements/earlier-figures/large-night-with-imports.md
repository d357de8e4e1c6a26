# The large night while imports were still on

The method is that of [the current figures](speed-before-0.6.0.md).

| `bench/run night --large` | 0.2.0 (ca61419) | 1dd84dc, where imports were still on |
|---|---|---|
| Jobs an hour | 242, 278, 237 | **44.4, 44.8, 43.1** |
| `kraken2`, s | 30, 23, 28 | **294, 300, 319** |
| `kraken2-mapped`, s | 41, 34, 43 | **424, 422, 447** |
| Four of those on one node, s | 19, 17, 23 | **477, 484, 485** |
| `bwa`, s | 46, 38, 45 | **60, 59, 76** |
| `minimap2`, s | 63, 56, 63 | **145, 144, 140** |
| `random-writes`, s | 27, 24, 29 | **144, 140, 137** |
| `megahit`, which fits, s | 9.0, 6.5, 8.5 | 6.8, 7.1, 8.1 |
| Page wait, p99, ms | 4.0, 3.2, 4.5 | 1.1, 1.1, 1.2 |
| Longest, ms | 124, 350, 107 | 29, 33, **370** |

The VM's cores waited for their host's for 37, 3 and 95 s in all during the old build's runs, and for 7, 10 and 129 s during the new one's.
