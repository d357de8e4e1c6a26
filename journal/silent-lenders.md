# Telling a dead lender from a slow one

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
