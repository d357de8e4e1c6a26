# Lost news keeps second copies

Its reproducer was `lost-news-keeps-second-copies`.

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** If some packets are lost while a job ends, second copies of its private pages stay on mirrors for good.

A lender tells its mirror twice to forget a page, and never checks. The mirror's pages expire only when the lender hosts nothing at all, so they stay for as long as it has a page of an index or of any other job. Here a fifth of the packets is lost for a second.

Lenders should keep none of an ended job's private pages, "whatever failed before". The control loses no packet.

**Cause,** from reading the code of 0.4.0: src/core/replicas/change_stream.h:17 repeats a change once, and src/core/replicas/replicator.cc:245 looks only for a mirror that has too few pages.

**Fix.** Lender and mirror compare counts each second, and list their runs if these differ twice. Ending the mirror, which was the first idea, would copy gigabytes for one lost packet. See [comparing-copies](../decisions/comparing-copies.md).

**Test.** `LostKind.LeavesNothingWrongForGood`, with type 17. The tester's case leaves nothing.
