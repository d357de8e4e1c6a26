# Placement against its yardsticks

These figures come from the [simulator](../../../docs/simulator.md), so they do not depend on the machine. Unless
it says otherwise, each is one run with seed 1, on 800 nodes of 8,192 pages with epochs of 500 ms.

The tables were made before [second copies](../../../docs/design.md#second-copies) and turns. Three of their runs were repeated with both, on a late
build: 8 idle nodes, 80 idle nodes and `uniform` at 120%. They made 18,550, 12,515 and 1,673 thousand reads, with no push refused and no link overrun.

## Method

Every policy gets the same accesses at the same times, whether or not its misses keep up. Tables give
thousands of disk reads in 12 s, after 8 s of warm-up. First uses are free. For pagelend a read is a
fault that the disk served, or a long read in the background, and there is no read-ahead.

| Column | Meaning |
|---|---|
| Exact LRU | All the cluster's frames as one LRU cache |
| LRU, usable | The same without the 1/64 that a 64 MB node keeps free while it evicts. pagelend fills those frames with [clean victims](../../../docs/epochs.md#where-evictions-go). |
| Original | The Global Memory Service (Feeley and others, SOSP 1995) |
| Random | Each victim goes to a node drawn uniformly |
| Refused, given up | Shares of pagelend's pushes: refused, or given up by the lender within 500 ms |
| Handed back | The part of all pushes that was given up by sending the page back to its owner, who pushes it again if there is room |
| Live | The share of idle memory that holds pages which their owners lack |

The yardsticks are models that see every hit and whose messages take no time. pagelend is the real
code, sees only faults, and pays for the network. No link's queue was overrun in any run on 800 nodes,
even in the warm-up, in which all jobs start within a second.

## Herding

`bench/sim/placement.py herding`: 8, 80 or 400 nodes are idle. Each other one evicts 2,000 pages a second.

| Traffic | pagelend | Exact LRU | LRU, usable | Original | Random | No lending | Refused | Given up | Handed back | Live |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 idle | 18,555 | 18,529 | 19,279 | 19,007 | 18,879 | 19,008 | 0.0% | 0.0% | 0.0% | 100% |
| 80 idle | 12,510 | 12,481 | 13,232 | 12,481 | 16,094 | 17,281 | 0.0% | 0.0% | 0.0% | 100% |
| 400 idle | 0 | 0 | 0 | 0.5 | 5,965 | 9,600 | 0.0% | 0.0% | 0.0% | 42% |

At 10,000 nodes of 256 pages, 1,000 of them idle, pagelend makes 1.03 times the disk reads of exact
LRU and fills 98% of idle memory. None of its pushes is refused, and 0.1% are given up
(`pagelend-sim compare herd --nodes 10000 --pages 256 --idle 1000 --warm-up 5 --seconds 3`).

## Demand

`bench/sim/placement.py demand`. Demand is the jobs' overflow as a share of idle memory. Most lenders
are nearly full, and a few nearly empty. With `moving`, large and small jobs come and go on every
node. With `ambush`, the small ones also rest for seconds, so that their nodes look idle.

| Traffic | pagelend | Exact LRU | LRU, usable | Original | Random | No lending | Refused | Given up | Handed back | Live |
|---|---|---|---|---|---|---|---|---|---|---|
| uniform, 50% | 0.0 | 0 | 0 | 0.6 | 3,034 | 4,806 | 0.2% | 0.0% | 0.0% | 55% |
| uniform, 80% | 0.0 | 0 | 0 | 0.8 | 4,459 | 7,090 | 0.0% | 0.0% | 0.0% | 85% |
| uniform, 100% | 51 | 0 | 785 | 112 | 5,396 | 8,420 | 0.0% | 0.0% | 0.0% | 100% |
| uniform, 120% | 1,672 | 1,605 | 2,364 | 1,615 | 6,305 | 9,616 | 0.0% | 0.0% | 0.0% | 100% |
| uneven, 50% | 0.0 | 0 | 0 | 19 | 852 | 1,356 | 0.1% | 0.0% | 0.0% | 55% |
| uneven, 80% | 0.0 | 0 | 0 | 371 | 1,323 | 2,099 | 0.0% | 0.0% | 0.0% | 85% |
| uneven, 100% | 34 | 0 | 209 | 430 | 1,643 | 2,558 | 0.0% | 0.0% | 0.0% | 99% |
| uneven, 120% | 454 | 430 | 639 | 633 | 1,966 | 2,994 | 0.0% | 0.0% | 0.0% | 100% |
| moving, 50% | 0.3 | 0 | 0 | 282 | 685 | 1,352 | 0.2% | 0.5% | 0.5% | 38% |
| moving, 80% | 0.1 | 0 | 0 | 471 | 1,052 | 2,006 | 0.1% | 0.3% | 0.3% | 59% |
| moving, 100% | 2.7 | 6.6 | 12 | 587 | 1,309 | 2,395 | 0.2% | 15.2% | 15.2% | 72% |
| moving, 120% | 11 | 20 | 26 | 714 | 1,572 | 2,755 | 0.1% | 19.0% | 18.9% | 85% |
| ambush, 50% | 0.3 | 0 | 0 | 316 | 779 | 1,453 | 0.2% | 0.4% | 0.4% | 44% |
| ambush, 80% | 1.8 | 0 | 0 | 547 | 1,198 | 2,154 | 0.2% | 14.1% | 14.1% | 67% |
| ambush, 100% | 7.4 | 0 | 2.7 | 682 | 1,490 | 2,571 | 0.1% | 19.6% | 19.6% | 82% |
| ambush, 120% | 171 | 49 | 137 | 794 | 1,784 | 2,959 | 0.1% | 21.0% | 20.7% | 93% |

![Disk reads against demand](../../../docs/images/demand.png)

- At 120% of steady demand, pagelend makes 1.04 and 1.05 times the reads of exact LRU.
- At 100% exact LRU just fits and reads nothing, so no ratio is met. pagelend then makes 0.6% and 1.3%
  of the reads that there are without lending.
- Where idleness moves, it makes at most 22% of the original policy's reads. It can beat exact LRU,
  because it refills memory in long reads. With `ambush` at 120% it makes 3.5 times exact LRU's.
- Under 1% of pushes are refused or given up, until memory that stays idle runs short. It then misses
  that target on purpose, and uses the memory between two jobs: 14 to 21% are given up, nearly all by
  handing them back. Leaving that memory unused stays under 1%, but makes 14 times the reads of `moving` at 120% (seed 2).
- Jobs that fit their nodes missed at most 593 times in all, in any of these runs.

## Loops, scans and traces

`bench/sim/placement.py patterns --traces DIR`, at 120% demand.

| Traffic | pagelend | Exact LRU | LRU, usable | Original | Random | No lending | Refused | Given up | Handed back | Live |
|---|---|---|---|---|---|---|---|---|---|---|
| loop | 3,043 | 36,386 | 36,553 | 34,370 | 24,808 | 33,600 | 0.0% | 0.5% | 0.0% | 99% |
| scan | 918 | 8,423 | 8,429 | 8,408 | 6,387 | 8,498 | 0.0% | 0.2% | 0.0% | 100% |
| OLTP | 443 | 463 | 553 | 466 | 755 | 2,108 | 0.0% | 0.0% | 0.0% | 99% |
| P3 | 1,175 | 1,161 | 1,292 | 1,166 | 2,572 | 8,757 | 0.0% | 0.0% | 0.0% | 99% |
| P6 | 251 | 256 | 313 | 262 | 863 | 4,297 | 0.0% | 0.0% | 0.0% | 99% |

OLTP, P3 and P6 were released with Nimrod Megiddo and Dharmendra S. Modha, "ARC: A Self-Tuning, Low
Overhead Replacement Cache", FAST 2003. They are not in this repository.

Two more traces from that collection, P2 and P12, played no part in the design. On 200 nodes they make 1.3 to 2.6 times exact LRU's reads in these first
seconds of a shortage, when both are few, and 0.83 to 1.07 times from the 30th second to the 70th.

## A smaller cluster

On 100 nodes, demand that moves swings much further from its mean. These are seeds 51 to 58, which no
choice was tuned to (`pagelend-sim compare SCENARIO --nodes 100 --demand D --seed S`). Reads are means.

| Traffic | pagelend | Exact LRU | Original | Refused | Given up | Seeds that meet the target for reads |
|---|---|---|---|---|---|---|
| uniform, 120% | 208 | 205 | 207 | 0.0% | 0.0% | 8 of 8 |
| uneven, 120% | 58 | 55 | 82 | 0.0% | 0.0% | 8 of 8 |
| OLTP, 120% | 27 | 40 | 56 | 0.0% | 0.0% | 8 of 8 |
| moving, 50% | 0.2 | 0 | 40 | 0.2% | 1.2% | 8 of 8 |
| moving, 80% | 2.7 | 1.5 | 67 | 0.1% | 11% | 8 of 8 |
| moving, 100% | 15 | 10 | 86 | 0.1% | 15% | 8 of 8 |
| moving, 120% | 39 | 29 | 104 | 0.1% | 18% | 6 of 8 |
| ambush, 120% | 32 | 24 | 96 | 0.1% | 16% | 6 of 8 |

The target is 1.1 times exact LRU for steady demand, and half the original policy where idleness moves.
The four seeds that miss it are up to 23% over. A trace's figure depends on which of its
loaded pages are on disk when it starts, so it swings both ways. In these 64 runs, warm-ups included, 729 packets
overran a link, under `uneven` and `moving`.

## Pages that leave lenders

Each goes within three epochs. `tests/unit/owner/repair_test.cc` holds that for a superseded page whose
release was lost, and for copies of resident pages once memory is scarce (in a set of 90 GB too). In that time the
pages of an owner that has fallen silent [lapse](../../../docs/design.md#lending). Every [fault trial](../../../docs/simulator.md) ends by checking that no
private page is left.

## A lost rack

`bench/sim/placement.py rack`: every other node runs a job of 1.4 times its memory, which waits for its
pages and has an `hdd`. Forty nodes die at once. Measured without racks, uplinks and stripes, the survivors keep 95% of their accesses in the first
second, and 99.9% over the minute. The run takes under five minutes on 8 cores.

![Accesses and disk reads after the loss](../../../docs/images/rack.png)

## Outages on running nodes

`bench/run outages`, on 16 cores of a busy machine. Eight threads read at random, with nine or ten lenders of 208 or 512 MiB. Cells are single runs.

| Case | Event | Worst second | Of those lenders' pages, from disk |
|---|---|---|---|
| `reclaim` | Jobs fill a third of the lenders, at half the link's speed | 65%, 65%, 83% | None |
| `announced` | Such jobs are announced. 500 MiB leave within a second. | 79%, 94% | None |
| `far` | Two of ten lenders become 2 ms further away | 89% | None |
| `rack` | One rack of five dies, with 69% of idle memory in use | 65%, 74%, 77%, 87% | 0.7% to 6.5% |
| `two-deaths` | The same, where no racks are known | 30% | 50% |

## Beside sleeping jobs

`pagelend-sim sleepers --pages 2048 --seconds 5 --habit HABIT`: 100 jobs fill all idle memory of 800 nodes. Five seconds later 100 busy jobs start, and
twelve epochs after them another 100. All wait for their pages, and have an `hdd`.
Cells are the speed of those last jobs, as a share of that without sleepers: their mean, and the slowest one's. Epochs count from when they have filled their heaps.

| The first jobs | Policy | Epoch 1 | Epoch 2 | Epoch 5 | Epoch 10 |
|---|---|---|---|---|---|
| Sleep | pagelend | 89%; 44% | 94%; 47% | 98%; 82% | 99%; 92% |
| | Exact LRU | 51%; 50% | 100%; 98% | 100%; 97% | 100%; 98% |
| Use 20 pages a second | pagelend | 58%; 25% | 84%; 25% | 98%; 84% | 100%; 97% |
| | Exact LRU | 51%; 50% | 100%; 98% | 100%; 97% | 100%; 98% |
| Use a quarter of their pages | pagelend | 28%; 6% | 70%; 6% | 99%; 84% | 100%; 97% |
| | Exact LRU | 51%; 50% | 100%; 98% | 100%; 97% | 100%; 98% |

In the last run, all busy jobs fell to 38% for the ninth epoch. On 8 nodes of 2 GB, beside a job that has slept for a minute, they have 99% from the first
(`--nodes 8 --pages 262144 --epoch-ms 2000 --slept 60`).

`bench/run sleepers --slept 5` has running nodes of 64 MB, and measures from the seventh epoch to the tenth. These are three runs on a 32-core AMD EPYC VM.

| The first job | Sleeps | Reads 50 pages a second | Reads a fifth of its heap |
|---|---|---|---|
| The busy job's speed, of about 22,500 reads a second alone | 97%, 96%, 93% | 89%, 100%, 87% | 75%, 74%, 85% |

The figures of this section are of a build before the last change to turns.
