# Three small cures of recovery

**Result.** A lender of 256 GB no longer stops when a mirror dies. A slow lender is emptied while any memory is free. A job that must wait for its turn gives up only what older jobs lack.

Nodes of 64 MB refill in a second, so the tests saw none of these. All figures here are from the simulator, or are processor time on a busy machine.

## Long turns of a large lender

`Replicator::end` walked every run in one turn, and three hash tables were rehashed whole as they grew. Owners take a lender for dead after about 50 ms.

| Option | Why, or why not |
|---|---|
| A table for each mirror, dropped whole | The runs must be queued again all the same, and freeing a million entries is a long turn too. |
| A hash table that moves a few entries at each use | No library here has one, and it cannot be walked in slices while it changes. |
| **Blocks of 1,024 neighbouring runs in an ordered map** (`RunTable`) | A block grows by itself, and a walk needs only the number of its next run. One type serves hosted pages, stripes and the replicator. |

A mirror's end now raises a generation. A run that is looked at finds its copies void, and a walk of 256 runs every half millisecond finds the rest.
Three other walks listed a whole set at once: to give it an age, to compare it with a mirror, and when its lease lapsed. The last also sorted that list. It now notes the pages that go instead.

`build/sim_long_turns 256` has 33 million pages, all of one set. One run, beside a load of 100 on 32 cores:

| Longest turn, ms | 0.5.0 | Now | Target |
|---|---|---|---|
| The lender fills | 284 | 6.5 | 5 |
| A mirror dies | 507 | 2.7 | 5 |
| The owner is cut off; it is back | not measured | 0.5; 0.8 | 5 |
| Its job ends | not measured | **15** | 5 |

At 16 GiB none was over 0.7 ms. The two misses were not profiled. The likely causes are a `std::deque` that copies its list of blocks, and a vector of free runs that doubles.

## A slow lender

Its pages were passed on only while a quarter of all idle memory was free, so at 75% load they stayed. They now go while any memory is truly free, which is what a refill asks too.
A lender that has no room refuses, and the page stays where it is.

With one lender of eight answering 8 ms late at 80% load, a simulated job had 24% and 25% of its rate after 10 s, and that lender had all its pages. It now has over 90%, and the lender under a tenth.

## A death in a full cluster

A job that had to wait for its turn gave up all its pages. In a cluster at 100%, the death of one lender in sixteen made the youngest job give up three times what was lost. It then read much of that back from its disk.

| Option | Why, or why not |
|---|---|
| Let its pages count as asleep, so that they go first | A fetch makes a page young again, and the plan would count them twice: as stale, and as a starved job's. Not built. |
| Release single pages up to the need | It takes a walk over the set, and a message for each 256 pages. Not built. |
| **The plan names a share, and the job gives up whole lenders until it is met** | One byte in the plan, and one message for each lender. The share is what admitted jobs lack, and an eighth more. |

In the simulator no job now gives up over 1.5 times what was lost, and the disks refill under twice that. A user who is over their share still gives up whole jobs.

So does a job that is larger than all idle memory. At first it kept its pages too. The cluster then stayed full, and a job that paused lost three nodes' worth of pages to it, which an existing test caught.

It may cost a little in a lasting shortage, since running jobs that grow find less memory free. `pagelend-sim queue --nodes 32 --pages 4096`, jobs an hour with three seeds:

| Demand | Gives up all | Gives up what is lacking |
|---|---|---|
| 120% | 2,525, 2,463, 2,644 | 2,419, 2,488, 2,511 |
| 200% | 1,643, 1,649, 1,704 | 1,661, 1,607, 1,704 |

That is 2.8% and 0.5% less in the mean, and within what the seeds differ by. Keeping some memory free for growth was not tried.
