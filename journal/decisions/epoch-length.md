# The length of an epoch

**Result.** An epoch lasts 500 ms on nodes of 64 MB, and 2 s on nodes of 64 GB. Shorter ones only cost CPU, and longer ones make failures linger.

## Problem

The original's epochs last 5 to 10 s, and a job fills a 64 MB lender in a third of a second. Shorter
epochs cost CPU on every idle node, where the limit is 0.2% of a core, and tighten every timeout.

## Options

Disk reads are from `pagelend-sim compare SCENARIO --nodes 100 --epoch-ms N`, one seed, at 9dd5695,
in thousands. CPU is from 48 real processes on a machine with other work.

| Epoch | Idle CPU, mean and most | herd, 10 idle | uniform 1.2 | moving 0.8 | moving 1.2 | ambush |
|---|---|---|---|---|---|---|
| 125 ms | not measured | 1,786 | 387 | 54 | 115 | 55 |
| 250 ms | 0.110%, 0.144% | 1,775 | 353 | 52 | 118 | 53 |
| **500 ms** | 0.065%, 0.083% | 1,780 | 360 | 49 | 129 | 54 |
| 1 s | 0.041%, 0.075% | 1,775 | 368 | 57 | 148 | 63 |
| 2 s | 0.030%, 0.036% | 1,757 | 386 | 76 | 165 | 83 |

## Choice

500 ms for 64 MB nodes. Steady traffic hardly cares, because replies and earned places carry it
within an epoch. Moving idleness costs up to half as much again at 2 s. Below 500 ms nothing is
gained but CPU is spent, and a poll is sent again after under 16 ms.

The guess was that the epoch had to be about as short as a lender takes to fill. That holds only if
the plan is a node's one source of news.

2 s for 64 GB nodes. This is scaled from the table, since the simulator cannot hold such nodes. What
matters is the epoch against the time in which a job fills a node: 500 ms is 1.5 fills there, and 2 s
is a 160th of one at the same 200 MB/s. So placement allows far longer, and failures set the length:
at 2 s a dead node leaves in about 4 s, against 11 s at 5 s. Real processes given 64 GB idle at 0.031%
of a core, as 64 MB ones do at that epoch, so a longer one has little left to save.
