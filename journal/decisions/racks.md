# Racks and distance

**Result.** Owners prefer lenders in their own rack, mirrors lie in other racks, and an owner asks a far lender to pass its pages on.

## The problem

Lenders were drawn by their room alone. Nearly all traffic then crosses the uplinks, a mirror may die with its lender, and two lenders of ten that are 2 ms away halve a job's speed.

## Racks

A plan tells each node of 24 lenders. Among 19 racks, about one of those is in its own. So weighing the sample would do little, and would put all of a job on that one.
A node now asks up to 16 of its rack's nodes for their room in each epoch, and draws among all that it knows. A sample for each rack was not built: the tree scatters racks on purpose.

My first weight was a flat 32. In the simulator, eleven owners then overran their rack's only lender: 69 messages were lost, and 36 pages found no place. Shares bound what a lender
is sent in all, but eleven windows are more than its queue holds. The weight now falls with the part of the rack that lends, and that test loses nothing.

A near lender fills first. Mirrors were chosen by how seldom a lender used them, so the full ones were chosen again and again, and a rack's death cost 9% to 20% of its pages a disk read.
A node with under a quarter of the mean room is no longer chosen, and it costs under 2%.

## Distance

| Option | Verdict |
|---|---|
| Only weigh new pushes | A job that only reads never pushes again. |
| Ask mirrors in place of far lenders | Not built. A ninth of those are far too, which leaves about 82% by arithmetic, and stripes would have to be rebuilt. |
| Free a far copy when it is fetched | Not built. Each page would cost one slow fault, about 5 s in all for the job below. |
| **The owner asks the far lender to pass its pages on** | Chosen. |

A lender is judged by its quickest answer in each 50 ms, since a queue lets some through and distance does not. That costs a fetch one comparison.

`bench/run outages --cases far` left the job 89%, 83%, 86% and 82% in the first second, and 91% to 121% in each later one. The last three runs shared their machine with other work.

## What is left

- Shared pages stay on a far holder.
- A lender that passes pages on prefers its own rack, which need not be the owner's.
- Slurm's `topology.yaml` and `Include` are not read.
