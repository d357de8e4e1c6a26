# The check of 0.2.0

It excused too much, and [missed the zeros](../../bugs/check-missed-zeros.md) that this release gave.

`tests/promises/run faults --seed 16151 --seeds 2 --at-once 4`, with its 71 rounds divided among five machines. It found no wrong byte,
lost write, hang or unexplained excess. **Eight jobs were lost with their daemon,** in ways that [the manual states](../../../docs/restarts.md#when-a-job-is-ended).

| | |
|---|---|
| Faults | 28,432 |
| Jobs that finished | 6,516, of which 290 were genomics programs with a plain run's answer |
| Jobs that finished under another daemon than their first | 2,197 |
| **Jobs that were lost although another daemon came** | **8.** Seven wrote a file that they had paged while no daemon was there. One's daemon was killed while a mapping was being replaced. |
| Jobs that their own node's death or disk ended or refused | 3,225, each killed with its machine or told why |
| Reads by jobs | 360 million |
| Instructions redirected | 1,485 |
| Lines fetched, looked ahead and written | 21.8 million, 6.3 million and 359,000 |
| Dirty pages kept as patches or compressed, and never written | At least 663,000 |
| Forks, and mapped files that their job rewrote or cut | 9,950, 2,151 and 127 |
| Rounds of reads by a worker that shared a forked heap | 5,553 |
| Jobs that fitted and were taken over as they grew | 284 |
| Jobs that were paged in a container | 293 |
| Jobs that meddled with their control memory, a shared index and their lines | 235, 185 and 117 |
| Entries of `pagelend jobs` | 45,842 |
| Robust mutexes whose holder exited | 21,425 |
| Children of a raw `fork` that outlived their command | 259, of which their own node's death or disk ended 20 |
| Volume reads, writes, flushes and FUA writes | 2.3 million, 1.3 million, 17,480 and 25,861 |
| Deaths of a volume's owner | 456 |
| Old disks that were refused | 32, with all 17 of which a witness had to know |
| Pages that their owner rejected as old or damaged | 58,250 |
| Saved writes lost | 0 |
| Old versions, zeros or other wrong bytes read | 0 |
| Readings of a node's memory from `/proc` | 48,201, of which 14,835 had a shared copy. The most on top of the limit was 4.0 MB a process, of 10 allowed. |
| Jobs that were [over their memory limit](../../../docs/reference/jobs.md#excess) for a while | 96, none by more than half, and each after a stop or with unpaged memory. A node was over in 25 of 202,878 statuses. |
| The longest wait for a page | 4.2 s, where the job's own node is paused for up to 4 s. In rounds that pause no owner for long it was at most 1.3 s. |

Those waits include the queue of a disk and of busy cores. [Another page](faults-before-0.4.0.md#the-wait-for-a-page) times them on a quiet machine.
A take-over restarts a job's counts, so those of lines and waits leave out what came before it.

After the last change to when lines are used, all 71 rounds ran again with the seed 16461: 14,216 faults and 3,287 finished jobs. No promise was broken,
but **that run failed for lack of evidence**: in `storm-written-lines` no line was written.

| Other checks | Result |
|---|---|
| `run silence` | Passed. |
| `run upgrade` from b0467c2 | Every volume opened whole, and the seal was used. |
| `tests/mutants/run`, on a busy machine of 32 cores | All 28 were caught: 14 by the check from outside, and 14 by the simulator's paging trials. |
