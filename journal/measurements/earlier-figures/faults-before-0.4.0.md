# Faults before the last checks of 0.4.0

All but the first section are of release 0.2.0, on 8-core AMD EPYC virtual machines with Linux 7.3 that ran nothing else, unless a section says
otherwise. [Promises](../../../docs/promises.md) explains the commands, and [the journal](../../decisions/checking.md) has earlier runs.

## Right answers

These are of the code since 0.3.0, on a machine of 32 cores with a load of 30 to 170. The second check is not in this repository. It was written
apart from the code, and judges a record of clients' requests against 74 promises. [The journal](faults-of-0.3.0.md) has the runs of 0.3.0, with those of the simulator, other kernels, `waits` and `loss`.

| Check | Commit | Faults | Result |
|---|---|---|---|
| `tests/promises/run faults --seed 2679 --faults 30`, 76 of 159 rounds, among them all those of items, racks, outages and workers | ee5ac40 | 2,310 | No wrong byte in 48 million reads, and 1,116 jobs finished. No lost write, hang or wrongly ended job. **Failed** `no-excess` in 15 rounds and `memory` in 10. In two of those, real programs with scouts took a node 1% over. |
| `tests/promises/run faults --seed 26206 --faults 30`, all 110 rounds | e538b75 | 3,346 | No wrong byte, lost write, hang or wrongly ended job. **Failed** `no-excess` in 30 rounds and `memory` in 14. |
| The same, with the seed 15015 | 0cf31c4 | 3,345 | No wrong byte, lost write or wrongly ended job. **Failed** `no-excess` in 32 rounds, `memory` in 15 and `clear-end` in one: a job and [`strace -f -p`](../../bugs/strace-deadlocks.md) hung until `strace` was killed. |
| `tests/promises/run sleeper`, once | 0cf31c4 | None | Passed: 8,314 accesses a second beside the sleeper and 8,435 alone, with no miss from disk. 0.3.0 had 836 and 13,901, under another load. |
| The second check, whole, seed 833118086 | 0cf31c4 | 900 | No wrong byte. **It failed three of its promises,** and three scenarios missed their mechanism. |
| Those three and its commands, with lines, images and imports on, seed 3735003662 | 0cf31c4 | 184 | No wrong byte, and each reached its mechanism. Only the report's fields **failed.** |
| Its four scenarios of memory limits, seed 3418009210 | e538b75 | 61 | Passed |

The second check counts two failed requests, each the [first FLUSH after a crash](../../../docs/reference/volumes.md#what-is-saved), which must fail. It expects one copy of an index
without `--images`, and a report without the fields `advice` and `programs`.

| In the 220 rounds | |
|---|---|
| Reads by jobs, and of volumes | 169 million, and 1.37 million |
| Jobs that finished | 2,532, of which 105 were genomics programs with a plain run's answer |
| Jobs that read a changed file's old bytes | 58, all of which ended with status 125 |
| Crashes | 931, of which 181 left a whole core and the others none |
| Jobs whose sleeping thread nobody else stopped | 290, and the node stopped none |
| Old disks and snapshots that had to be refused | 70 offers, all refused |

| Cause of an excess | Rounds, of 69 | Most over a job's limit |
|---|---|---|
| Only a mapped file that the kernel had, for a reason that a report gave. One job died without a report. | 62 | 22.7 MB over 32 MiB |
| Such a file, in a job that was taken over. Its report names the file and no reason. | 4 | 4.7 MB |
| Not traced: a job that rewrote its mapped file, on a node that was paused | 1 | 1.6 MB |
| Not traced: a job of four processes that was taken over | 1 | 5.5 MB |
| Not traced: one reading of `/proc`, in `restarts-imports` | 1 | 1% of the node |

[The journal](../../decisions/checking.md#whose-failures-they-were) says how the causes are told apart.

## The wait for a page

`tests/promises/run waits`, once, under the test conditions. It passed. A job reads 90 MB
at random on a 64 MB node with eight lenders, and the fullest one, or all, fall silent. A quiet row is
the worst of the lenders being killed, paused, cut off, and cut off one way. In a congested row,
all lenders stop in turn for 20 ms before the kill.

| Network | Lenders lost | Threads | Faults from disk, a run | Longest access | Longest before the disk read | In the disk's queue: mean | maximum |
|---|---|---|---|---|---|---|---|
| Quiet | 1 | 1 | 9 to 11 | 17.6 ms | 9.4 ms | 0.4 ms | 3.8 ms |
| Quiet | 1 | 8 | 36 to 49 | 38.0 ms | 10.0 ms | 11.2 ms | 35.5 ms |
| Quiet | 1 | 8, with lines | 51 to 58 | 45.2 ms | 3.1 ms | 8.2 ms | 48.1 ms |
| Quiet | 8 | 1 | 415 to 464 | 25.6 ms | 10.0 ms | 0.5 ms | 31.7 ms |
| Quiet | 8 | 8, with lines | 1,432 to 1,955 | 79.7 ms | 9.9 ms | 27.2 ms | 504.1 ms |
| Congested | 1 | 1 | 46 | 21.6 ms | 13.2 ms | 0 | 0 |
| Congested | 1 | 8 | 189 | 33.4 ms | 13.3 ms | 4.0 ms | 45.2 ms |
| Congested | 1 | 8, with lines | 125 | 37.0 ms | 13.1 ms | 4.6 ms | 33.7 ms |
| Congested | 8 | 1 | 461 | 22.7 ms | 13.2 ms | 0.1 ms | 17.3 ms |
| Congested | 8 | 8, with lines | 1,225 | 182.9 ms | 13.3 ms | 23.9 ms | 415.9 ms |
| Target | | | | 50 ms plus disk time | p99.9 under 15 ms | | |

The job times its accesses itself, from the loss on, so they include the disk's 8 ms and its queue.
The other columns are the node's, for the whole run, and the queue's cover all urgent requests.

## Losing one lender of eight

`tests/promises/run loss`, once, under the test conditions. The fullest lender is killed halfway through. **The check failed.**

| Job | Undisturbed | With the loss | Cost, by medians (target: under 10%) |
|---|---|---|---|
| kraken2, 20,000 read pairs | 4.17, 3.84, 4.09 s | 4.08, 4.22, 4.14 s | +1.2% |
| 200,000 random reads of 90 MB | 12.86, 22.47, 11.90 s | 17.07, 18.37, 12.29 s | **+32.7%, a miss** |

The slowest run was an undisturbed one, so these runs cannot tell what the loss costs. The machine's host
[may have taken its cores](../../decisions/checking.md#a-failed-run-of-loss) meanwhile.

## Own demand

`tests/promises/run demand --repeats 3 --pages small|huge`, on code that is older than the other sections', and four machines of 2 cores and 8 GB,
without swap. A plain program allocates and fills 7.1 GiB, which is 95% of what is available, while the
node hosts 6.0 to 6.3 GiB. The pages' owner is a second node on the same machine, and its job then reads
them all back correctly. The program was never killed.

| Its pages | Lender | Runs | Median | Range | Slowdown (target: at most 10%) | By machine |
|---|---|---|---|---|---|---|
| Small | Empty | 24 | 3.71 s | 2.8 to 6.4 s | | |
| Small | Empty, in parts | 24 | 2.87 s | 2.5 to 3.5 s | | |
| Small | Full | 12 | 3.70 s | 3.5 to 4.1 s | 0% | -15% to +12% |
| Small | Full, daemon stopped | 12 | 2.84 s | 2.6 to 3.2 s | -24% | -33% to -18% |
| Huge | Empty | 24 | 0.37 s | 0.36 to 1.85 s | | |
| Huge | Full | 12 | 0.43 s | 0.39 to 0.48 s | **+16%, a miss** | +10% to +17% |
| Huge | Full, daemon stopped | 12 | 0.65 s | 0.60 to 0.78 s | **+76%** | +71% to +79% |

The program does nothing but take memory, so this is the worst case. These machines hand free memory
back to their host every two seconds, and touching it again costs 2 s a GiB. "In parts" avoids that, by
taking and freeing an eighth eight times. Against it the full lender is 29% slower: the host also takes
what `keep_free` leaves free, and outside those stalls the program runs at that speed.
