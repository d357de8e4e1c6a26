# Telling a dead lender from a slow one

**Result.** A lender counts as silent after three unanswered probes, 3 ms apart. Any fault also reads the disk after 13 ms.

## Problem

A fault must reach the disk within 50 ms of a silent lender, and nearly always within 15 ms. But a
disk serves 500 requests a second, so a timer that also fires for a lost packet or a full link sends
it more than it can take. Round trips range from 150 µs to several milliseconds.

## Options

The run of [repair.md](repair.md), two runs each.

| Option | Longest wait before the disk | Longest wait | Faults from disk |
|---|---|---|---|
| Only a fault's own deadline of 40 ms (probes slowed to 14 ms) | 40.1 ms; 40.0 ms | 48.3 ms; 48.2 ms | 36; 29 |
| Three unanswered probes, 3 ms apart | 9.1 ms; 9.1 ms | 17.3 ms; 17.3 ms | 12; 10 |

## Choice

Silence belongs to the link, not to the request. A request that is late is sent again. Only a peer
that has answered nothing through three probes makes faults turn to the disk, and they then do so
without waiting. The fetch stays open, and whichever answers first wins.

- The probes' interval follows the path's shortest round trip, and the retry timer its smoothed one.
  A queue delays answers but lets some through, so it should stretch retries and not the verdict.
- Health falls by probes sent, not by time passed. An owner that was itself paused would otherwise
  wake and write off all its lenders.
- Read-ahead does not turn to the disk until the lender is lost, after about 50 ms. A window that
  shrinks when pages queue for over 2 ms keeps it from delaying faults on a slow link.

## What failed

Placement learnt of silence from the link, and of recovery only from replies that carry the lender's
room. A lease's reply carries none, yet it ended the probing, so a lender that came back that way was
never used again. Five of the simulator's first 2,000 seeds found it, in the check that a cluster
recovers after its faults. Such a peer is now probed until it has told its room.

## When everybody is late

With 100 kraken2 jobs on 120 nodes and 32 shared cores, daemons often waited over 9 ms for a core.
The disks then read 3.7 times the shared index, of which 1.0 was its one load: nearly all the rest
was hedges for lenders that answered a moment later.

Stretching the interval after each false alarm would let one stuttering lender slow the notice of
every other's death. So a node waits for late answers from four different peers within 3 s, and then
probes every 13 ms for as long as that goes on. Answers count as late by the calm interval, so the
stretch does not hide its own cause. The same run then read 1.25 times the index, though run-ahead,
which arrived in between, also made it shorter. In the simulator, with eight lenders stopping in turn
for 20 ms, no fault reaches the disk, and with three of them doing so a death is still seen in under
15 ms.

That rule was too eager. On 100 real VMs, where a node hedged about once in three seconds and its disk
was idle, it held most of the time: the median job's p99 wait before the disk was 39 ms. Four peers
must now be late within half a second, which is the rate at which hedges begin to cost a disk
something, and the stretch lasts one second.

## A deadline of 13 ms

The stretch missed the 15 ms by design: a death during congestion was seen after 39 ms, and on noisy
VMs the 40 ms timer once fired after 53. At 15 ms a lender that waits for a core cannot be told from a
dead one. Other lenders' answers do not help, since on a crowded machine each is late by itself. So
every fault that late must read the disk, and the question is only how little that can cost.

The flood had two parts. A verdict of silence sends all of a lender's faults to the disk at once and
stops pushes to it, while a deadline sends only the fault that has itself waited. So the verdict keeps
its stretch, and the deadline falls from 40 ms to 13. A read whose page arrives while it is queued is
withdrawn. The disk's queue then never holds more hedges than there are threads waiting, which is a
budget set by the disk's spare capacity with no number to tune.

`bench/run shared_index cold --scale 0.03`, 120 nodes and 100 jobs on an 8-core VM, alternately:

| Deadline | Read from all disks, over the index | Median job | Before the disk, after a death in congestion (`run waits`) |
|---|---|---|---|
| 40 ms | 1.03, 1.02, 1.03 | 8.1, 8.1, 8.4 s | 39 ms |
| **13 ms, withdrawn when needless** | 1.10, 1.09, 1.10 | 9.4, 8.0, 8.7 s | 13 ms |

The test that eight stuttering lenders cause no disk read at all cannot hold beside the 15 ms. It now
requires exactly one read for each fault that waited 13 ms.

## The runs that cost over 20%

Two of twelve single runs of `run loss` had been over 20% slower than the undisturbed ones. 32 more
runs on one 8-core VM, every fourth without a death, recorded the counts too.

| Job | Lender killed | Time | Faults that waited for the disk | Pages refilled |
|---|---|---|---|---|
| kraken2 | no | 8.4 to 10.7 s | 1 to 4 | 0 |
| kraken2 | yes | 8.1 to 10.5 s | 23 to 35 | 713 to 967 |
| Random reads | no | 9.5 to 10.4 s | 0 | 0 |
| Random reads | yes | 9.8 to 10.7 s | 14 to 18 | 503 to 617 |

A death costs the same few dozen reads every time, a third of a second. The times drift together over
minutes, with or without a death, and so does the median remote fault: undisturbed runs differed by
27%. No run showed a slow repair, so the outliers were most likely the VM's host.

## What a fault waits behind

With run-ahead the night's p99 wait had risen from 0.6 to 3.1 ms, and the guess was that faults queue
behind guesses. They do not: a fault skips the fetch window, and one kraken2 job alone on an 8-core VM
has a p99 of 0.5 ms. Four such jobs, each with its own nine nodes, have 2.2 ms. That is one slice of
the scheduler: a daemon wakes while a scout or a job has its core. Means of the four jobs, three rounds:

| The daemon's thread | Job, s | p99, ms | p99.9, ms |
|---|---|---|---|
| As any other | 12.5, 12.4, 11.3 | 2.3, 2.2, 2.1 | 3.7, 3.7, 3.4 |
| Slice of 100 µs | 13.1, 12.3, 11.7 | 1.1, 1.1, 0.9 | 2.5, 2.3, 2.2 |
| **Slice of 500 µs** | 12.3, 11.7, 10.9 | 1.3, 1.3, 1.2 | 2.6, 2.7, 2.8 |
| Nice -10 | 13.6, 13.6, 12.1 | 1.8, 1.6, 1.5 | 3.3, 3.1, 2.9 |
| Nice -10 and 200 µs | 15.0, 14.1, 13.7 | 0.5, 0.5, 0.5 | 1.4, 1.3, 1.3 |

A higher priority makes polling take the scouts' time, and jobs slower. [wake-ups.md](wake-ups.md) had
tried slices and looked only at throughput. The night's p99.9 of 13.6 ms was not traced. It equals a read
of 8 ms behind one 1 MiB transfer, as in [disk-queue.md](disk-queue.md).
