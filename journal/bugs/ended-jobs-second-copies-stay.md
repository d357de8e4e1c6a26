# Ended jobs second copies stay

Its reproducer was `ended-jobs-second-copies-stay`.

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** When all jobs have ended, mirrors keep second copies of their private pages for 30 s more, which is 60 epochs of a local cluster.

A lender drops a job's pages for a job of its own, and the first job ends before it has come for all of them. The same happens if the lender dies. The owner ends its leases only at lenders, and no lender answers for those copies any more.

Lenders should keep none of an ended job's private pages. In the control the lender has no job of its own.

**Cause,** from reading the code of 0.4.0: src/core/replicas/replicas.cc:31 ignores EndMirror while there are orphans, which then wait for kKeptFor, and src/core/owner/lent_copies.cc:147 tells no mirror.

**Fix.** A lender names each page's owner to its mirror. The mirror asks that owner each second about copies that no lender answers for. Telling the mirrors at the job's end would have been news that is sent once. See [comparing-copies](../decisions/comparing-copies.md).

**Test.** `LostNews.AnEndedJobLeavesNoCopiesOfPagesThatWereDroppedOrLost`. The tester's case leaves nothing.
