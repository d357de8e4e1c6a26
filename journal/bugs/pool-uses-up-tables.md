# A pool of 64 workers ended a job of 1.7 times its node

**How it showed.** The review of 0.2.0 forked 64 idle workers from such a job. At the 62nd it was ended for the size of its tables.

**Cause.** Each child got a copy of its parent's tables, of 14.6 bytes a page, and a user's tables may take 3/16 of the node.

**Fix.** A child's chunk whose pages are all absent is *folded*: it keeps only slots and flags, 6.6 bytes a page, until somebody asks the table for one
of them. What goes is the replacement policy's part, which a child starts without. The records already gave the size of an entry, so their format is the same.
A take-over leaves such chunks folded. So do the child's own forks and a scout's guesses, which a tester of scouts found to unfold them at first.

**Test.** `test_a_large_pool_does_not_use_up_the_tables`, also with a restart, `AChildsTablesStayFoldedWhenItForks`, and `GuessTest` for the scouts' part.

**Cost.** A fork copies each such chunk twice, and the child once more when it uses it. Scouts fetch nothing from a chunk before its first fault.

**What is left.** The limit has moved, and is still there. Workers times the job's memory may be about 230 times the node's if each uses its own part, and
100 times as before if each reads everything.

**Rejected.** Sharing chunks between relatives until one changes them. Reading a page changes its entry, so workers that read everything would gain nothing from that either. It needs
records that several processes own, and slots that a table holds for others.

**KE55, open.** A pool is ended for its tables once workers times memory passes 100 to 230 times the node. Each child has a copy. Sharing chunks was rejected. Expected to fail: `test_a_pool_of_idle_workers_shares_a_sparse_heap`.
