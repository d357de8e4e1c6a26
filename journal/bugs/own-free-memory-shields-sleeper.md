# Own free memory shields sleeper

Its reproducer was `own-free-memory-shields-sleeper`.

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** A busy job gets no page from a sleeping one, and stays at a tenth of its speed, if its own node has free memory that it may not use.

A sleeping job has filled the lenders. A busy job starts with an allocation that is smaller than its node, as under Slurm. The plan counts the rest of that node as free, finds that this covers the job's need, and so calls no page stale. But a node never lends to itself.

Within ten epochs the busy job should have 80% of its speed. In the control its node is drained, and so reports nothing free.

**Cause,** from reading the code of 0.4.0: src/core/epochs/planning.cc:28 sets all free memory against the needs, and src/core/epochs/needs.cc:62 then skips them, while src/core/epochs/budget.cc:303 opens no account at the own node.

**Fix.** A node that borrows says so of its free memory, in a new field at the report's end. The plan chooses stale pages and the cutoff without the largest such amount, and each borrower takes its own off the plan's totals.
Leaving out that of all borrowers was dropped on paper: they can use each other's, and where all nodes borrow, nothing would count as free. A node of 0.4.0 does not pass the field on, so its branch is counted as before.

**Test.** `test_free_memory_on_the_busy_jobs_own_node_does_not_shield_a_sleeper`. In the tester's case, none of 4,018 accesses went to disk.
