# Gathering reports

**Result.** Reports go up a tree of ten children, which each poll cuts anew. The busiest of 800 nodes handles 33 messages in a quiet epoch, against 2,397 in a star.

## Problem

One coordinator that hears from every node handles 2,400 messages an epoch at 800 nodes; the limit
is 64. A tree fixes that, but its inner nodes die too, and nodes would have to agree on its shape.

## Options

Simulator, 800 nodes, `bench/sim/coordinator/faults.py`. The losers were changes of a line or two, made
for the measurement. "Rack" is 40 trials in which the coordinator's rack of 40 is lost.

| Children | Most messages, quiet | Largest message | Rack: most messages | Rack: worst new plan, epochs |
|---|---|---|---|---|
| All (a star) | 2,397 | 466 B | 2,399 | 14.5 |
| 32 | 96 | 596 B | 127 | 1.44 |
| 16 | 51 | 976 B | 99 | 1.58 |
| **10** | 33 | 1,426 B | 56 | 1.52 |
| 4 | 15 | 3,226 B | 37 | 2.32 |

The quiet counts for 4, 10 and 16 are the same at 10,000 nodes. Sixteen looks fine until something
fails: a dead leaf makes all its ancestors say that they are still working. Four is too deep for the
half epoch that gathering may take. The star's 14.5 also reflects that all of its nodes have a turn
each as successors.

| A silent inner node's members | Worst new plan: inner node | With three successors | Rack |
|---|---|---|---|
| Wait for the next epoch's tree | 2.20 | 3.44 | 5.88 |
| **Go to the next member, in the same round** | 1.26 | 1.82 | 1.52 |

| What goes down | Bytes a node an epoch | Messages over 1,500 B an epoch |
|---|---|---|
| All weights to all nodes | 8,793 | 799 |
| **A sample, drawn again at each level** | 1,054 (1,074 at 10,000 nodes) | 0 (120) |

## Choice

A poll names a stretch of the ring, and its receiver cuts that up by itself. So there is no stored
tree to repair. It costs a third message on each edge, compared with reports sent on timers, but a
round takes a few round trips and can start at any time, which is why a node joins in 0.04 epochs.

Not built: reports that carry only a fixed sample of each subtree's lenders. At 10,000 nodes, a few
hundred lenders would then get nine tenths of the traffic. Weights go up in full, at 8 bytes each.

Weights depend on the cutoff, and the cutoff on the reports. Sending each lender's ages up would
double the largest message, so weights are counted with the cutoff of the round before.

## Wrong guesses

- "A lost plan is harmless, as the next comes soon." With 1% loss, 2% of nodes missed each plan, and
  some node was always more than two epochs behind. Nodes now ask again (1e6af3e).
- "Joining and healing are one mechanism, so one test covers both." They are, but 60 nodes that each
  knew only the one before took up to 19 epochs. Two groups can share members and poll them by turns,
  each believing that it is whole. A node that is claimed by another group now brings its own along
  (1064898).
- Forty paused nodes came back one a round, in 7.7 epochs. Each had found its own contact, and the
  contacts that lost the race forgot their joiner (8672684). It now takes under one.
- Two halves of 3,000 nodes merged 128 nodes a round, in 3.6 epochs, because the heir beat the node
  that knew them all. With the larger round winning ties, it takes under 0.7 (d9b95c0).
