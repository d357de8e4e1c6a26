# What held a stream below the link's speed

**Result.** A sequential pass fills the link, once `malloc` keeps its heap, runs go whole, and scouts stay out of streams.

**Partly replaced.** Small nodes [have since lost](serving-threads.md) some of that.

## Problem

A sequential pass ran at 45% to 86% of the link, depending on the machine and the run, and we had blamed slow wake-ups.
A profile showed the owner's loop busy all the time instead. A page takes the link 6.6 µs, so whatever the loop spends
beyond that is lost.

| Share of the loop, 8-core VM | % |
|---|---|
| `UFFDIO_COPY` | 30 |
| Page faults and `brk` in its own heap | 17 |
| Receiving and decrypting | 12 |
| Requests, each of which wakes a lender | 7 |
| Waking the job | 2 |

## Options

Percent of the link, in runs of about 2 s. The pairs on 8 cores were run alternately.

| Option | Runs | |
|---|---|---|
| As it was | 77, 66 | 8 cores |
| **malloc keeps 2 MB at the top of its heap** | 91, 86 | |
| And a window of 256 pages instead of 128 | 73, 90 | |
| The window's edge may cut a run | 87, 75, 85 | 8 cores |
| **A run goes whole, up to a quarter beyond the window** | 90, 91, 95 | |
| Those two | 89, 89, 74 | 32 cores |
| And a thread that catches up with a stream does not urge its scout on | 81, 83, 77, 85, 76, 81 | |
| **And the first eight misses after a stream start no scout either** | 87, 87, 87 | |

A window of held replies is 1 MB, and glibc gave it back to the kernel each time that it drained. That may be
what [mimalloc](wake-ups.md) had gained.

The slow runs that remained were those in which a scout had got ahead. It then fetched up to half of the pass one page at a
time, which raised requests from 8% of the loop to 15%. The job's faults came too far apart for read-ahead to find the
stream again, so it was not enough to hide only those that met read-ahead.

All later runs gave 86% or 87%. That is a full link: the benchmark counts seven pages in eight, since the eighth could have stayed
resident, and in these runs none does. A loop of over twice the memory [is not learnt](replacement.md), and the runs above 88% seem to have
kept pages because a scout marked them as used. So keeping scouts out has a price, for loops of about three times the node.
Two runs each on 8 cores, in thousands of pages that the job read a second:

| Heap, MiB | With scouts | Without | Fetches in all, thousands |
|---|---|---|---|
| 90 | 204, 204 | 295, 296 | 466, 446; 604, 588 |
| 128 | 185, 180 | 256, 221 | 607, 574; 682, 675 |
| 192 | 134, 157 | 148, 150 | 588, 579; 684, 697 |
| 512 | 150, 152 | 152, 152 | 610, 647; 680, 672 |

With 192 MiB at MTU 1500, where a page costs the loop more, five runs each gave medians of 75,000 faults a second before all
these changes, 78,000 with scouts and 72,000 without.

Several pages in one `UFFDIO_COPY` might save 7% of the loop, by the profile, and were not needed.

## Frames that went to the kernel and back

The arena kept 64 free frames resident. Evictions free them in larger bursts, so most cost an `madvise` and two page faults.
We found it while looking for why `nbdcopy` out of a volume had become slower than in 0.1.0.

| 8-core VM, MB/s | `nbdcopy` out, just after `nbdcopy` in | Again |
|---|---|---|
| 0.1.0 | 723, 700, 649, 765 | 833, 746, 801, 872 |
| 42dba82 | 756, 734, 706, 646 | 769, 864, 766, 722 |
| With the heap kept | 774, 804, 798, 749 | 841, 770, 875, 841 |
| And 256 frames | 990, 898, 855, 797 | 1,103, 999, 1,100, 1,061 |
| **And 64, plus what the limit leaves unused** (later) | 965, 887, 929 | 1,090, 912, 1,065 |

A fixed 256 would add 1.5 MB to what lies outside the limit. A node that evicts has its reserve and its headroom unused anyway,
so further frames stay only there, and go as soon as own or hosted pages need the room. With both changes a busy node's peak
resident size, page data included, rose by 0.1 to 1.1 MB.

In `bench/run micro volume-loads`, 42dba82 had been behind 0.1.0 in two loads: `nbdcopy` out made 429, 633 and 623 MB/s against
741, 774 and 687, and reads on four connections 106, 122 and 97 thousand a second against 120, 114 and 110. Run by themselves, as
above, neither differed by more than its noise, and we found no commit to blame. Both are now level or ahead: 916 to 1,064 against 730
to 813, and 123 to 136 against 118 to 130.
