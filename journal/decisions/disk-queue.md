# What a fault waits behind on the disk

**Result.** At most three background requests of 1 MiB are in flight. So the disk keeps its full speed, and a fault's read always finds a free slot.

## Problem

A fault's read must go ahead of all background work. Putting it first in the queue is not enough: a
request that has started cannot be overtaken, and four writes of 1 MiB hold all four slots of a hard
disk for 21 ms at a time.

## Options

A request costs 8 ms, side by side with others, and then its bytes at 200 MB/s, one request after
another. These rates follow from that model. A test holds the chosen row to 200 MB/s.

| Background requests in flight | Sequential speed | A fault's read under full write load |
|---|---|---|
| 4 of 1 MiB | 200 MB/s | Waits for a slot, then behind 3 MiB: up to 21 ms |
| 3 of 512 KiB | 148 MB/s | Starts at once, 8 ms |
| 2 of 1 MiB | 158 MB/s | Starts at once, up to 11 ms |
| **3 of 1 MiB** | 200 MB/s | Starts at once, up to 16 ms |

Only the last keeps a slot free and still passes 80% of the disk's speed. Four such batches, three in
flight and one filling, are the sixteenth of a 64 MB node that may be in transit. Rewriting a heap twice
the node's size then measured 99.9% of the disk's speed, so nothing else was tried.

A volume's flush has somebody waiting too. It is queued in order with faults, but stays within the three
slots, or a client that flushes large writes could take the disk from every job.

## One queue for all disks

The queue and the model do no I/O, and sit above the files. A real disk is the model with no delay and
32 slots. So the daemon, the simulator and the crash tests all run the same order of requests.

A real disk uses direct I/O, since the kernel's cache would be a second copy outside the node's limit. A
simulated one does not: 48 nodes at 200 MB/s would measure the machine's one disk instead of the model.
Every request still pays the model's time, cached or not.

For a power loss on a local cluster, the first idea was an undo log of every write. It was not needed.
A volume never writes over saved data, so wiping random unsynced sectors is harsher than bringing back
their old content, and takes only a list of ranges.

## When faults leave nothing over

Refill had only been timed under one thread. Eight keep four reads waiting for as long as one page in a hundred is lost, so refill
never got a slot, and the pages came back one at a time. A long queue was thus its own cause.

Letting a background request go first after a while would break the rule that a fault's read goes ahead of all background work. So the fault's own
request grows instead, once refill has had nothing for 50 ms. `bench/run scale full-size --mib 1024 --threads 8`, which loses 400 MB:

| A fault's read takes along | Seconds until the last refill |
|---|---|
| Nothing | 14.3, 16.0, 17.8 |
| The holes of its run of 32 pages | 7.2 |
| **Those of its extent, up to 1 MiB** | 2.3, 2.5 |

Four such reads share the disk's speed, so each takes up to 21 ms instead of 8. [The cold start](cold-start.md) later dropped
the wait of 50 ms, and gave shared sets the same.
