# Small jobs drop idle index

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A preloaded index loses runs while seven eighths of the cluster's memory are free, if small jobs come and go on the nodes.

A node whose job has ended says for three epochs that it has no room. A holder that hears this from its mirrors takes memory for scarce, and drops a quarter of each index that nobody is reading. Nobody wants that memory, and nothing loads the runs again.

An index that nobody reads should stay while the cluster has free memory (src/core/directory/README.md). The control runs no small jobs.

**Cause,** from reading the code of 0.4.0: src/core/directory/holdings.cc:225 goes by Budget::scarce, and src/core/epochs/budget.cc:350 counts a closed lender as used up.

**Fix.** A holder with over half of its memory free does not make way, since that would give nobody room. The plan's demand was no guide: it leaves out loads of indexes.

**Test.** `ItStaysWhileMemoryOnlySeemsScarce`. The reproducer was `cluster/small-jobs-drop-idle-index`.
