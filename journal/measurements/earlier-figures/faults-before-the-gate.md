# Earlier checks of 0.3.0

[The figures](../../../docs/figures/faults.md) have the later ones.

| Check | Commit | Faults | Result |
|---|---|---|---|
| `tests/promises/run faults`, seed 77031 | cdda5f7 | 6,660 | **Failed** `memory` and `no-excess`, and by two faults of the checker's own. No wrong byte. |
| 40 of its rounds, seed 88417 | 2e4ce1c | 2,407 | **Failed** `memory` in 7 rounds, by up to 8 MB, and `no-excess` in 14. No wrong byte. |
| The paging simulator, about 8,000 seeds | 5f36abc | | **One failed:** a finished job's pages took 0.5 s to go, where 0.3 s are allowed. |
| The second check | cdda5f7 | 1,013 | **Failed** on old bytes after [another program's `O_TRUNC`](../../../docs/known-issues.md). |
| Again | 2e4ce1c | 733 | **Failed** on that, on waits that have been mended since, and once on two pages over a cap. |
| With lines and images | 2e4ce1c | 931 | **Failed** on `O_TRUNC`. |
| With the defaults of 0.3.0, seed 1231064080 | 47d2fb4 | 977 | **Failed** on `O_TRUNC`, and once on [a stopped job's memory](../../bugs/stopped-processes.md). It also missed one resident copy of an index, which now needs `--images on`. 67 promises held. |
| Five of its scenarios, with all four options | 47d2fb4 | | **Failed** on `O_TRUNC`. |

The speed of that time, alternated with 0.2.0:

| `bench/run night --short`, and `micro faults latency --seconds 4` | 0.2.0 | cf17063, with imports off too |
|---|---|---|
| Jobs an hour in the short night | 21,700, 21,000, 20,600 | **14,200, 13,800, 13,500** |
| Its worst job's slowdown against RAM | 19x, 21x, 19x | **79x, 82x, 85x** |
| Thousands of faults a second, 1 thread | 6.8, 6.9, 7.4 | 7.1, 6.8, **5.6** |
| 4 threads | 17.1, 22.3, 19.0 | 18.1, **16.7**, 17.6 |
| 16 threads | 90.7, 89.1, 88.5 | **42.7, 38.7, 31.6** |
| One remote fault, median, µs | 190, 192, 188 | 188, 185, 188 |
| p99.9 | 792, 834, 770 | 654, 710, **1,078** |

## Around the gate's arrival

| Check | Commit | Faults | Result |
|---|---|---|---|
| `tests/promises/run faults`, seed 202099, 84 of its 89 rounds at half length | ce14874 | | No wrong byte. **Failed** `no-excess` in 31 rounds, `memory` in 11, and `clear-end` in one, where `strace` hung. Five of those 11 are unexplained: `/proc` showed 0.6% to 11% too much. |
| The second check, seed 3594022761 | ce14874 | 875 | **Failed** on old bytes after another program's `O_TRUNC`, which the gate has mended since. |
| Seed 2578279044 | 43a6292 | | No wrong byte. |
| Seed 2030921940 | 3e5afe2 | 886 | No wrong byte, and 69 promises held. **Failed** twice on [one page over a cap](../../bugs/one-page-over-the-cap.md). |
| `tests/promises/run loss`, likewise | d268ee4 | | **Failed.** kraken2 lost nothing, but random reads took 17.2, 24.4 and 20.2 s with a lender lost, against 14.7, 15.7 and 21.3. One of their waits went to the disk. The cause is not known. |

| `bench/run night --short`, and `micro faults latency --seconds 4` | 0.2.0 | afbfc3f, with imports off too |
|---|---|---|
| Jobs an hour in the short night | 23,200, 21,000, 21,700 | **12,300, 13,200, 13,400** |
| Its worst job's slowdown against RAM | 19x, 18x, 22x | **87x, 77x, 74x** |
| Thousands of faults a second, 1 thread | 7.2, 6.9, 6.5 | 6.7, 8.2, 6.8 |
| 4 threads | 17.9, 22.7, 15.7 | 17.7, 19.1, 20.3 |
| 16 threads | 84.6, 93.3, 86.8 | **40.9, 41.9, 43.3** |
| One remote fault, median, µs | 193, 183, 192 | 191, 180, 187 |
| p99.9 | 798, 676, 695 | 721, 819, 654 |
