# Pages that a cut had lost were not lent anew until they were missed

**How it showed.** A tester of the core cut a node off for 3 s, or kept its daemon away for as long, while a job had 140 MiB lent and did not touch them. Forty epochs later the lenders hosted nothing,
and the owner's `lent_bytes` still said 140 MiB. The job's next pass took 14,000 of 23,000 pages from the disk. Every byte was right, and 0.2.0 does the same.

**Cause.** The loader forgets what a set has earned whenever no lender has room, and a node that is cut off or has just started knows no lender. Only faults that went to the disk earned again.

**Fix.** A set remembers the copies that it lost while there was no room, and earns their refill in the first epoch that has some. In both of the tester's cases the next pass then took no page from the disk.

**Test.** `test_pages_that_were_lost_in_a_cut_are_lent_anew_when_it_heals` fails without it.

**Cost.** Those reads of the disk, behind the faults, also for pages that the job never wants again. `lent_bytes` still counts a lost copy until its page has been lent anew or used.

## The first fix was not enough

A tester of this fix found that the refill is still forgotten after a second cut during it, after the lenders have run jobs of their own for 3 s, and if all of them stall for 100 ms meanwhile.
By reading, the loader still forgets what was earned whenever no lender has room. The test above also failed once in 33 runs, probably for that reason.

The first fix remembered the loss only until the refill began. The loader now keeps two counts. What is *earned* lapses whenever there is no room, as before. What is *owed*
goes down only as holes are read, or to nothing once a whole search has found no more. Lost copies, dropped ones, and pages that were read for that debt and then found no lender are all owed.
Each epoch in which a quarter of idle memory is free earns the debt anew. With less, a busy job's misses earn its refill, and a sleeping job's would only take room from others.

`Repair.ARefillThatFindsNoRoomForAWhileGoesOnAfterwards` closes all lenders in the middle of a refill, and the system test has lost its mark.

**KP56, fixed.** Pages that were dropped early in a cut were never told of, and the owner found each by a miss. It now lists its pages to a lender that has too few: see [comparing-copies](../decisions/comparing-copies.md). A node's `lent_bytes` no longer counts copies that were dropped, or whose lender has left. A job's does, as its `--borrow` does. The tests are `LostNews.AnOwnerLearnsOfDroppedPagesWithoutMissingThem` and `PagesOfLendersThatHaveLeftDoNotCountAsLent`.
