# Unheard move frees pages

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Pages that a lender passes on while their owner's link is down for a second are freed by their new lenders, and read from disk.

A lender is drained, or makes room for a job, during a cut of half an epoch. It tells the owner once where each run went. When the link is back, the owner takes the pages on the new lenders for strays and has them freed. Their second copies have gone with the move.

An owner's silence should free none of its pages on lenders with room. The control leaves the cut out.

**Cause,** from reading the code of 0.4.0: src/core/lender/lender.cc:71 sends MovedPages once, with no answer, and src/core/owner/owned_set.cc:176 releases what the new lender lists.

**Fix.** The old lender remembers its moves, and repeats one when the owner fetches or lists the page. The owner waits for that before it frees a page that it has recorded elsewhere. See [comparing-copies](../decisions/comparing-copies.md).

**Test.** `LostNews.PagesThatMoveDuringACutStayInMemory` and `AFaultLearnsWhereItsPageWent`. In the tester's case none of 1,491 pages is read.
