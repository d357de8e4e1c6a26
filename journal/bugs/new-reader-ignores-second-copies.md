# New reader ignores second copies

Its reproducer was `new-reader-ignores-second-copies`.

**Partly fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that maps an index just after one of its holders has died reads all that holder's pages from disk, though each has a second copy.

The index was preloaded. Only a node that was fetching from the dead holder knows of it and of its mirrors. The homes forget the holder, the mirrors tell nobody what they have, and after 30 s they drop it.

Second copies should hide a lender's death, with no disk read. In the control the job has read the index once before the death.

**Cause,** from reading the code of 0.4.0: src/core/directory/hints.cc:57 knows former holders only from this reader's own hints, and src/core/replicas/replicas.cc:174 lets a silent lender's replicas expire.

**Fix.** A mirror that misses its lender's word for 1.1 s probes it. If it is lost, the mirror hosts and announces its shared runs, also from stripes. A reader that starts before then still goes to disk meanwhile. See [comparing-copies](../decisions/comparing-copies.md).

**Test.** `ANewReaderFindsTheRunsOfADeadHolder`, with whole copies and with stripes. In the tester's case none of 1,024 pages is read. `test_a_node_that_comes_just_after_a_holders_death_reads_no_disk` is expected to fail.
