# A dropped page's second copy takes over

**Result.** When a lender drops a page for its own job, the page's second copy stays and serves it. Disk reads after such a drop fell from 334 MiB to under 1.

**Extended** by [stripes](stripes.md), whose mirrors adopt such pages.

## The problem

A lender that dropped a page for its own job also released the replica, and the owner forgot the page's version. So a job
that started on a lender cost disk reads, where that lender's death cost none.

The trial is that of [lapsed leases](lapsed-leases.md), but a job fills 95% of one of the five lenders as fast as it can.
One run each, on 32 cores with a load of about 100, so speeds swing by a quarter.

| | Dropped | Read from disk | Faults on disk | Percent of its speed, in each second |
|---|---|---|---|---|
| Before | 420 MiB | 334 MiB | 711 | 118, 123, 74, 25, 34, 42, 71, 83, 83, 92 |
| After | 434 MiB | under 1 MiB | 14 | 83, 88, 91, 78, 99, 92, 69, 75, 56, 82 |

The target for the worst second is 60%. Whether the 56% is the machine's noise was not found out.

## The design

A drop now looks to the owner like a death of just those pages, so faults and refills take the path that they had.

- The lender tells the mirror that the replicas are *orphans*, instead of releasing them.
- The mirror keeps a set's orphans until 30 s after it last served that set, even if the lender ends the mirror for having no page left.
- The owner moves the record to a written-off holder of the same lender. That costs no memory for each page. It does the same
  when a fetch misses before the notice has come. While memory is scarce there are few replicas, and it does not ask.

## Options that were not built

| Option | Why not |
|---|---|
| The mirror becomes the page's lender | It would save the refill's two transfers. But three nodes would have to agree on a lease and a name, and the mirror has offered no room. |
| The owner releases each orphan | A lost message or a dead owner needs the time limit anyway. |

## What is left

- A refill whose push is refused has given up the record, so its next try reads the disk. The first test showed this: its lender
  was full but kept its terms, and pages followed the rest of their run there.
- A line of an orphan is fetched as a whole page.
