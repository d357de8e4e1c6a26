# Two rare seeds of the simulators

**Open.** Found by the fixer of the core, in 14,000 seeds of `check` and 5,000 of `check --paging`, from 9,000,000 on. Two more were [a known bug](failed-unmap-leaves-memory-uncounted.md). None shows a wrong byte.

| Seed | How it shows | What is known |
|---|---|---|
| 9005677 | The last job of two nodes has 24 of 237 misses go to disk. The bound is a tenth. | The trial empties one node after the other, and takes the cluster for empty. But its packets show shared runs that move to the only lender as the job grows, and duplicates freed as in a shortage. Mirrors that inherit dropped runs are the likely cause. |
| Paging, 9002067 | A job with no raw calls holds 124 OS pages, and is charged for 122. It may have 512. | It comes 3 ms after the exit of one of its forked processes. It is untraced. |

**Test.** `test_a_rare_seed_keeps_every_promise` is expected to fail.

**A third kind** shows in about one paging seed of 2,000, as "276 of 256 pages are charged". No page was left to evict, so `ResidentSet::unblock` admitted the first waiter, which had asked for 32 pages. That is its way out of a deadlock, and the simulator allows only 4. Why nothing was left to evict is untraced.
