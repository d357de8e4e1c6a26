# Right answers of 0.3.0

These are of 0.3.0 and the commits before it, on a machine of 32 cores that was busy. The second check is not in this repository. It was written
apart from the code, and judges a record of clients' requests against 74 promises. [The journal](faults-of-0.2.0.md) has the runs of 0.2.0, and [another page](faults-before-the-gate.md) the earlier ones of 0.3.0.

| Check | Commit | Faults | Result |
|---|---|---|---|
| 2,000 ordinary jobs on crowded cores, where 0.2.0 gave zeros to 84 of 360 | cdda5f7 | None | No wrong word, and no job ended. |
| `tests/promises/run faults`, mostly seed 222347, all 96 rounds at 30 to 120 faults | a88f4de, and two later ones | | No wrong byte. **Failed** `no-excess` in 57 of 99 plays, `memory` in six, and `clear-end` in one, where `strace` hung. One excess of 0.5 MB is unexplained. The probable causes of the other five have been mended since, and those rounds were not all played again. |
| The paging simulator, 10,000 seeds, and 1,000 more | Before 4ff713c, and at it | | Passed. |
| The second check, seed 3807238876 | a88f4de | 1,024 | No wrong byte, and 69 promises held. |
| Seed 92901168 | 84c9aa8 | 1,063 | No wrong byte, and 69 promises held. **Failed** on a job that was [ended when its index was replaced](../../bugs/read-outlasts-its-lease.md), which has been mended since. |
| Seeds 3551888354 and 3142611443 | 36eb416 | 1,001 and 772 | No wrong byte, and 71 and 70 promises held. |
| Seeds 1943422973 and 1259613340 | 5dfe8c7 and 2ba4b8f | 951 and 897 | No wrong byte, and 70 promises held in each. |
| Six of its scenarios with all four options, seed 560200050 | c9c982d | 293 | No wrong byte. The promises of lines and shared copies held. |
| `tests/promises/run faults`, seed 27247, 97 rounds | 5dfe8c7 | 4,870 | No wrong byte. **Failed** `no-excess` in 39 rounds and `memory` in 18. All but two of those 18 had a mapped file that had gone back to the kernel. One reading of 9% too much is unexplained. |
| `tests/kernel`, on 6.1 and 6.12 | 5dfe8c7 | | Two tests of swap **failed** on each, with too few remote faults, while a guest had one core. With four they passed on 6.12. All others passed or were skipped. |
| `tests/promises/run waits`, beside one emulated guest | d268ee4 | | Passed. The longest access took 43 ms. |
| The random reads of `tests/promises/run loss`, six times on an idle machine | bd5ca06 | | Passed, at -0.4% to +3.1%. It [has failed on busy ones](../../bugs/loss-check-failed.md). |

Each run of the second check also missed one resident copy of an index, which needs `--images on`, and up to six of its counts showed that a mechanism which is off by default was not reached.
Some also counted the FLUSH that now fails once after a daemon's crash as an error.
