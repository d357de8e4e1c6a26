# A sleeper takes a shared index along

**Fixed.** Found by the tester of the core's fixes. It broke B5 and M4, and came with [resident sleepers](../decisions/resident-sleepers.md).

**How it showed.** Two jobs on a node map one index. The first has outgrown its share and sleeps. The second fits, and reads 24 MiB of the index all the time. Once another node wanted memory, it lost them all, and had 2,630 faults in 12 s. Before that change it had none.

**Cause.** A page of an index is charged to one job, and goes from all when that job loses it.

**Fix.** Jobs that map the same index sleep only together.

**Cost.** A sleeper keeps its share, heap and all, while such a neighbour is awake or fits its own share. So it did in 0.4.0.

**Test.** `test_a_job_keeps_the_pages_of_an_index_that_a_sleeper_is_charged_for`.
