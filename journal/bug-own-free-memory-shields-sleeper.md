# Own free memory shields sleeper

**Open.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** A busy job gets no page from a sleeping one, and stays at a tenth of its speed, if its own node has free memory that it may not use.

A sleeping job has filled the lenders. A busy job starts with an allocation that is smaller than its node, as under Slurm. The plan counts the rest of that node as free, finds that this covers the job's need, and so calls no page stale. But a node never lends to itself.

Within ten epochs the busy job should have 80% of its speed. In the control its node is drained, and so reports nothing free.

**Cause,** from reading the code of 0.4.0: src/core/epochs/planning.cc:28 sets all free memory against the needs, and src/core/epochs/needs.cc:62 then skips them, while src/core/epochs/budget.cc:303 opens no account at the own node. **A possible fix,** not yet tried: a node that reports needs leaves its own free memory out of what is set against them.

**Test.** `tests/bugs/cluster/own-free-memory-shields-sleeper.py` is expected to fail.
