# Sharing a congested network

**Result.** The bound on pages in flight falls by 30% at a loss, grows by the round and yields to a standing queue. Behind a link of 1 Gb/s, losses fell from 72% to at most 2%, and a TCP flow beside it gets 70% of the link.

## The problem

Eight owners scanned their heaps behind one link of 1 Gb/s. They lost 72% of their packets, sent each page seven to twelve times, and read more from disk than from lenders.
The window reacted only to delay, never fell below 16 pages, and let faults pass. A request that was repeated was never timed, so a queue of over 3 ms was never learned.

## Steps

Real nodes in network namespaces, at MTU 9000, one run each. TCP alone gets 990 Mb/s. Each cell has the pages' Mb/s, the share of packets lost, and then the Mb/s of one TCP flow beside them.

| Variant | Buffer of 4 MiB | Buffer of 128 KiB |
|---|---|---|
| Before | 253; 72%; 14 | 425; 72%; 4 |
| Halve at a loss, add 0.01 for each page, and let faults pass after 5 ms. Back off when a repeat was needless. No core was idle in this run. | 945; 0; 489 | 690; 1.8%; 852 |
| **Keep 70%, grow by the round, hold faults, and yield to a standing queue** | 984; 0; 727 | 970; 2.0%; 695 |

No lender was taken for lost, and 47 and 12 pages came from disk, against 80,783 and 43,672. **Pagelend is now the meeker one:** a single TCP flow takes 70% from eight owners. We left that, since the flow stands for the file server.

## What is a loss

A timeout is no proof. On a crowded machine a lender is often 3 ms late, and a dead one must not slow the fetches from the others. So a page counts as lost only if its repeat is answered, and the first answer has not come a round of 4 ms later.

Random losses would hold the bound at a few pages and serialise all threads, to no use. So it falls below 16 only with evidence of a queue: no answer of a round within 200 µs of the shortest, or over 15% lost.
A buffer of 128 KiB at 100 Gb/s is too short to be timed, so there only the second applies. That was not tried.

## What failed

Two tests in the simulator, with 64 faulting threads, broke the middle row, which had looked good with one thread for each owner.

- **Faults that pass after a while.** With 5 ms, and with 20, the threads alone overran the buffer: 8% of messages were lost. Growth by the page was the other cause, since it adds more than a page in each round while the verdict takes three.
  Holding a fault until its ordinary deadline took less code.
- **A queue of 21 ms** grew to 55 by repeats, and stayed there: each fault gave up, read the disk, and left its answer in the queue, so lenders delivered 0.5% of the link. I first blamed the repeats alone, and held them while older answers still come.
  That was not enough. The bound now also falls while no answer is timely.

## The path's MTU

Packets had no Don't Fragment bit, so a router between 9000 and 1500 cut them up and nobody learned of it. Now the kernel hears the router, refuses the next long packet, and the node looks at its routes again.
Where ICMP is blocked, pages that used to pass as fragments no longer do. Probing sizes would hide that, for a protocol of its own. `doctor` already finds it, and the setting `mtu` ends it.

## Not done

Lines count against the bound, but their losses do not shrink it, and those that a thread waits for pass it. `max_gbps` caps what an owner moves, not what a lender serves to many.
