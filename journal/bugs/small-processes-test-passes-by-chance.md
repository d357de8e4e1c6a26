# An open bug's test missed its bug by chance

**Fixed.** Found by the tester of the agent's fixes, who repeated the new tests. Runs that showed it: 3 of 6.

**How it showed.** The case `fork` of `test_many_small_processes_may_pass_their_cgroups_limit` finished, and so failed as an open bug that did not show.

**Cause.** Each child took its 2 MiB from `malloc`, which also raises the break. The agent rounds that up to 1 MiB, from a start that the kernel draws at random. In about 40% of runs the children passed 3 MiB, and were attached as any large process is.

**Fix.** The children map their memory, so none is attached for its size. Counts, sizes and limits are the same. The case `exec` now depends on its fix for every child.
