# New reader ignores second copies

**Open.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that maps an index just after one of its holders has died reads all that holder's pages from disk, though each has a second copy.

The index was preloaded. Only a node that was fetching from the dead holder knows of it and of its mirrors. The homes forget the holder, the mirrors tell nobody what they have, and after 30 s they drop it.

Second copies should hide a lender's death, with no disk read. In the control the job has read the index once before the death.

**Cause,** from reading the code of 0.4.0: src/core/directory/hints.cc:57 knows former holders only from this reader's own hints, and src/core/replicas/replicas.cc:174 lets a silent lender's replicas expire. **A possible fix,** not yet tried: a mirror whose lender has left the cluster hosts and announces its whole shared runs.

**Test.** `tests/bugs/cluster/new-reader-ignores-second-copies.py` is expected to fail.
