# Evicting what a lender still has

**Result.** Where copies are scarce, the policy prefers victims that a lender still has. Pushes fell from 0.9 a miss to 0.1, for about 1% more misses.

**Partly replaced.** The queues that are described here gave way to [sweeps](sweeps.md).

## Problem

At 800 nodes pushes had risen from 0.68 to 0.93 a fetch, though lenders were a third full. Sampling them showed a saw-tooth. Copies
of resident pages [stay](lenders-copy.md) until a quarter of idle memory is left, and then all go at once. That took 8 s, and a page stays
resident for 16, so hardly a copy lasted until it was of use. The brief's site is like that: its lenders have room for the 36 GB that a job lacks, but not for its 90.

## Options

| Option | Result |
|---|---|
| Free only as many copies as needed | Not built. Half the victims would have one, and runs of pushes would be broken up, so no fewer messages. |
| Keep copies until a 16th is free | [Tried before](crowd.md): 0.73 pushes, and 30 times the disk reads |
| Always evict the newest pages | As an experiment, 0.007 pushes a fetch. It would never let go of a page that has gone cold. |
| **New pages with a copy as a source of victims, used while it is no worse** | Chosen (f51d51d, 2dda790). |

The policy already measures how soon each source's victims return. The new source is used while over 30% of the usual victims are clean and must be
pushed, so a cluster with plenty of memory keeps [its runs](victims-in-runs.md), and so does a job that mostly writes. One victim in 16 is still
chosen as usual, for comparison.

`pagelend-sim replace` with 7,600, 8,192 and 8,700 pages, where lenders give up their copies whenever those come to a quarter of the node.
Misses are against the policy with plenty of copies, in percent, and brackets have pushes of unchanged pages for each miss.

| Lent victims may return sooner by | Uniform | kraken2 | bwa | minimap2 | MEGAHIT | OLTP | P6 |
|---|---|---|---|---|---|---|---|
| None taken (8,192 only) | | (0.92) | (0.18) | (0.82) | | (0.82) | (0.68) |
| 1.1 | 0, 0, 0 (0.09) | +1, +6, 0 (0.21) | -1, -4, -7 (0.15) | -4, -3, -3 (0.16) | 0, +9, +1 (0.25) | +2, +2, +1 (0.72) | -6, -4, 0 (0.33) |
| **1.25** | 0, 0, 0 (0.08) | +2, +9, +2 (0.10) | -1, -4, -6 (0.13) | -3, -2, 0 (0.10) | +2, -4, +16 (0.24) | +5, +4, +2 (0.57) | -4, -3, +1 (0.29) |

1.1 looks the safer, and lost on running nodes. After a job's sequential start the usual victims seem to stay away for ever, and with so few of them that
impression lasts: pushes were still 0.23 a fetch after 30 s, against 0.08 after 10 s. The price of 1.25 is about 1% more misses in the mean, and
single cases swing further, as they do for any change to this policy.

## What failed

- A class's lent pages started from the rate of its oldest, which had no victims and so no evidence. They were never tried, and a third of all victims were pushed.
- Counting only clean victims turned it on for MEGAHIT, which then missed 22% more.
- Evicting single pages interrupts a job's running threads more than runs do. Neighbours that have a copy go along, but runs are shorter.
- The check for a copy outlived its process's evictor, and crashed the daemon when one job exited while another evicted. A review found it (e24b547).

## On running nodes

One or two lenders, so that copies are short. 42dba82 and 22b9f54 alternately on an 8-core VM, with other changes between them. Medians of three:

| Job | Seconds | Thousands of pages fetched | Pushed |
|---|---|---|---|
| kraken2 | 5.8 to 5.3 | 453 to 454 | 82 to 60 |
| bwa | 13.1 to 12.2 | 91 to 91 | 26 to 23 |
| minimap2 | 11.1 to 8.2 | 130 to 125 | 97 to 80 |
| MEGAHIT | 50.4 to 48.3 | 154 to 143 | 70 to 64 |

These jobs fault so fast that copies were seldom missing before either: they are freed only once an epoch. The gain is for slow jobs, and for large nodes.
