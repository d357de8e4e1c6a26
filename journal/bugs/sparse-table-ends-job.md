# Sparse table ends job

**Fixed in part.** The reproducer is `sparse-table-ends-job`. Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** A job that has touched about 0.5 GB of a sparse table is ended for having touched more than its node can track.

What happens: a program looks up 200,000 keys in a directly addressed table of 256 GiB, and counts every tenth. After about 65,000 it is ended with "jobs have touched more memory, or in more places, than a node of this size can track".

What should: a user may touch at least 50 GiB. docs/jobs.md names no limit on places. The control makes the same look-ups in a table of 1.6 GB.

**Cause,** from reading the code of 0.4.0: one touched page makes a whole chunk, with 128 entries of 13 bytes (src/heap/paging/page_table.h:45-53). So the budget of src/heap/limits/table_budget.cc:15 is spent at a hundredth of the promised size.

**Fix.** The first three touched pages of each megabyte get chunks of one page, which take an eighth of the bytes. A user can now touch about 400,000 places on the smallest nodes, and the manual names that limit.

**What lost.** Doing so everywhere. A hash table looks sparse while it is being filled, and its tables would end up to three quarters larger. So it is done only in an area that could never be tracked whole, and while the job's tables are mostly empty.

**Cost.** Dense memory in such an area may take that much more, and is fetched in shorter runs.

**Test.** `test_a_table_may_be_touched_in_many_places`.

**Open.** 50 GiB in lone pages are 6.5 million places. The smallest budget has 15 bytes for each, and an entry alone takes 13 without its address. A larger budget would pass the node's memory.
So keeping the promise at every spacing takes tables that can themselves be evicted. That was not tried.
Tables that could each be tracked whole still get whole chunks. Judging by all of a process's areas instead would make a large hash table dearer beside any large reservation.
`test_several_smaller_tables_may_be_touched_in_many_places` is expected to fail.
