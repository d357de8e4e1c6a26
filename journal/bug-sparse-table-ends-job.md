# Sparse table ends job

**Open.** Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** A job that has touched about 0.5 GB of a sparse table is ended for having touched more than its node can track.

What happens: a program looks up 200,000 keys in a directly addressed table of 256 GiB, and counts every tenth. After about 65,000 it is ended with "jobs have touched more memory, or in more places, than a node of this size can track".

What should: a user may touch at least 50 GiB. docs/jobs.md names no limit on places. The control makes the same look-ups in a table of 1.6 GB.

**Cause,** from reading the code of 0.4.0: one touched page makes a whole chunk, with 128 entries of 13 bytes (src/heap/paging/page_table.h:45-53). So the budget of src/heap/limits/table_budget.cc:15 is spent at a hundredth of the promised size.

**A possible fix,** not yet tried: give a chunk with few touched pages a short form. Or else count the limit in touched megabytes of addresses, and say so in docs/jobs.md.

**Test.** `tests/bugs/heap/sparse-table-ends-job.py` is expected to fail.
