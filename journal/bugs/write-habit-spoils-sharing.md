# A guess that pages would be written kept workers from sharing their heap

**How it showed.** The project's own tests found it: `test_a_pool_shares_a_heap_that_overflows` failed in about one of 30 runs on a busy machine, with 65 to 79 of 96 MiB shared. No byte was wrong.

**Cause.** Python writes to its own pages just after it has missed them, so the node learnt to load pages writable. Until it had unlearnt that, each miss in the shared heap
arrived dirty, and one dirty page takes its whole chunk out of what a fork has shared.

**Fix.** That guess is not made in a chunk that is still as a fork has left it.

**Test.** The case `read_after_counting` of that test teaches the habit on purpose. It failed in three of four runs before.

**Cost.** One more write fault for each such chunk that is written.
