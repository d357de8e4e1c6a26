# Forked workers that only read are paged, although they fit

**Fixed in part.** Found by a tester of 0.4.0. Workers that only read their parent's data, and fit their node with a third to spare, were paged all the same.
An R pool took 15 times its plain time, and 100 Python workers 3 times.

**Cause.** Each worker was charged far more than it had.

- Readers write too, as to counts of references. One such write cost a block of 2 MiB.
- Only whole blocks of mappings with 4 MiB were shared. Python's arenas have 1 MiB.
- Each child was charged for up to a 32nd of the spare memory that nobody had looked at, and got 2 MiB of slack.

**Fix.** Blocks end with their mapping, and mappings count from 128 KiB. A write costs one page. The rest of a block follows after a walk of 16 pages, or once a sixteenth is written.
With under 64 MiB to spare for each worker, that is seven eighths. What may go without a look, and the slack, shrink as the family grows.

**Result.** Eight R workers on 400 MB are charged 490 MB. A Python worker is charged 4.2 MB, and has 1.7. So 100 that have 280 MB are still paged on a node of 512, from about the 95th on.
Most of that is pages which the parent has written since their block was shared. Each child pays for those.

**Cost.** A worker that rewrites what it shares takes 17 faults for a block, not one. In no order, on a nearly full node, it takes up to 225. A pool's later forks may each read `smaps`.

**Test.** `test_a_pool_that_writes_here_and_there_is_not_paged`. `test_many_small_workers_are_charged_what_they_have` is expected to fail.
