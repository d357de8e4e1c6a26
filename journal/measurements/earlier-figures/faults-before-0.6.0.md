# Figures: faults

[The journal](../all-rounds-and-guests.md) has the rounds and the guests' tests from just before 0.5.0. The figures below are of release 0.4.0, on a machine of 32 cores with a load of up to 290. 5a28468 is the release's code, and the other commits came shortly before it.
**Only a part of the checks was repeated on 5a28468.** [Promises](../../../docs/promises.md) explains the commands.
[The journal](faults-before-0.4.0.md) has earlier runs, and those of `waits` and `demand`, which were not repeated.

## Right answers

No job or volume on running nodes got a wrong byte in these runs. No saved write was lost, and no job hung or was wrongly ended.
Jobs did hang in a run of 1,224 daemons that were restarted in turn. No round here has shown that.

| `tests/promises/run faults` | Commit | Faults | Jobs finished | Of which real programs | Failed |
|---|---|---|---|---|---|
| The three `crowd` rounds, 14 plays, jobs with default options | 5a28468 | 720 | 1,246 | 72 | `memory` and `no-excess`, in `crowd` |
| The same, 22 plays | 95d187a | 1,320 | 1,701 | 134 | The same, and `memory` in `crowd-genomics` |
| 37 of 162 rounds, seed 4301 | 5a28468 | 1,134 | 441 | 52 | `memory` in 7, `no-excess` in 4, and `evidence` in `item-lines`, where no job had both lines and split runs |
| 8 rounds of scouts, seed 4201 | 1a8ba02 | 240 | 50 | 21 | `memory` in 3 |
| 112 rounds, seed 4101 | 6436bea | 3,385 | 1,609 | 51 | `memory` in 20, and `no-excess` in 24 |

| Cause of an excess | Where | How much |
|---|---|---|
| A mapped file that the kernel had | Most of those rounds | |
| Scouts' memory that is not charged, with default options too | `listed` and its forms, `crowd-genomics`, `scouts` | Up to 6% of a node of 64 MB on 5a28468, and 16% on 1a8ba02, at a lower load |
| Not traced | `ordinary`, one job | 2.4 MB over 32 MiB |
| Not traced | `ending-handlers`, one reading of `/proc` | 0.6% of the node |
| Probably a meddler's index that had gone back to the kernel | `restarts-meddlers`, one reading while the daemon was away | 17 MB over 24 MiB |
| A job waited for room on a full disk | Two runs of `upgrade` on c72f189 | 104 KiB |

## Other checks

| Check | Commit | Result |
|---|---|---|
| Volumes and seals that builds of 0.1.0, 0.2.0 and 0.3.0 wrote, after a stop and after a power loss, and `run upgrade` with each | 5a28468 | All opened whole, and all promises were kept. |
| The simulator, 10,000 seeds from 4000001 | c72f189 | Passed. Its run on 5a28468 was stopped before it gave a result. |
| The paging simulator, the same seeds | c72f189 | **Eight failed:** six with frames that the pager's tables did not know, and two over a limit just after a `fork`. One of the six [gave zeros](../../bugs/failed-unmap-zeroes-pages.md#a-hole-that-another-call-has-made), which is mended. Four still fail, each after a raw `munmap` that failed: 4002878, 4007269, 4008356 and 4009759. The first three were run on to their end, and read no wrong byte. |
| The paging simulator, 1,000 seeds from 5000001 | 5a28468 | Passed |
| `run sleeper`, once | e53171f | Passed: 19,294 accesses a second beside the sleeper and 17,294 alone, with no miss from disk. |
| `run loss`, once | e53171f | Passed: -2.1% for kraken2 and +8.7% for random reads. At a load of 60, kraken2's undisturbed runs took 5.1 to 8.3 s, so this says little. |
| The second check, seed 4214936510, 867 faults | c72f189 | **Failed** ten of its promises, as below. |

The second check is not in this repository. It was written apart from the code, for the promises of 0.2.0:

- In 19 reads, a mapping showed its earlier content after the file was rewritten in place. Jobs that mapped that sealed index were ended with status 125, as **index** now allows.
- Three requests failed, each the [first FLUSH after a crash](../../../docs/reference/volumes.md#what-is-saved), which must fail.
- It expects a dead owner's pages to be freed within seconds, one copy of an unsealed index, and a report without the newer fields.
- Three scenarios missed their mechanism, and its judge missed one of 21 falsified records.

## Other kernels

`make test-kernel` did not run to its end on 5a28468. Its guests are emulated, and the host was crowded.

| Kernel | Tests | Commit | Result |
|---|---|---|---|
| 6.1 | All | c72f189 | 75 passed, and 68 were skipped. |
| 6.12 | Paging, and 21 of `test_runners.py` and `test_crew.py` with `GUEST_MEMORY=3G` | c72f189 | 50 passed. |
| 6.12 | Cgroups and the installed package | c72f189 | 12 passed, **two failed**, and the run was then stopped. The test of a job's last tasks needs a higher `ulimit -u` than a guest of 900 MB has by itself, and passed with one. That of a full lender's memory passed in a second run, where taking 502 MB took 124 s, against 3 s on an empty lender. |
| 6.12 | NFS, mounts and swap | 6436bea | 82 passed, **two failed**, and 14 were not reached in time. Both failures were of `test_a_real_program` with a static program, and their cause is not known. One was run again alone, and passed. |
