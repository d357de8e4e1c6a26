# Neighbour takes pages within share

**Partly fixed.** Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** A job within its share loses a third of its pages to the daemon's tables for its neighbour.

What happens: two jobs run on a node of 64 MB, so each has a share of about 32. One keeps 26 MB. The other looks at 20,000 pages of a sparse table of 20 GB, and the first loses about 9 MB.

What should: a job within its share keeps its pages, whatever its neighbours do. The control's table is dense.

**Cause,** from reading the code of 0.4.0: the tables, of up to a third of the node, are charged to the node and to no job (TableBudget::charge, src/heap/limits/table_budget.cc:19-32). ResidentSet::next_to_give (src/core/memory/resident_set.cc:219-232) takes from the job with the highest load for its share, even if that is within it.

**Fix.** A job's tables now count against its own share, so all its pages go before a neighbour's (`AJobPaysForTheDaemonsTablesOutOfItsOwnShare`).

**What is left.** I expected that to mend the tester's case, and it still loses 10 MB. There the sparse job is down to 1 MB of pages. The daemon's tables for it take 21 MB and the kernel's as much, which together pass its share, and neither can be evicted.
Short of ending that job or passing the node's limit, it takes smaller tables for sparse memory, and freeing the kernel's once they are empty.

**Test.** `tests/bugs/heap/neighbour-takes-pages-within-share.py` is expected to fail.
