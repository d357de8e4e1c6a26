# One node mirrored a lender twice, and filled up

**Fixed.** The slumps that it uncovered were [mended later](../decisions/global-lru.md#slumps-beside-a-sleeper), but for [those beside slow jobs](sleepers-keep-their-pages.md).

**How it showed.** `test_a_lost_lenders_pages_come_from_its_mirrors` waited in vain for second copies, once in a full run, although it
[accepts 97%](second-copies-test-wants-all.md).

**Cause.** In 165 runs of its set-up, the copies stayed short three times, by 9, 33 and 43 of about 7,900 pages. Each time one node was full, with 3,931 to
3,971 pages, and the others had room. A lender drew eight times for a node that was not yet its mirror. With four to choose from, that misses the
last one time in ten: 24 of 215 lenders named a node twice. That node got half of their pages, and a mirror that is merely full is not replaced.

**Wrong guesses.** Lost packets, lapsed leases, and too few hosted pages (there are nearly twice enough).

**Fix.** If the draws find no new node, the lender takes any that they could have given. The first fix was 64 draws, and these figures are of that:
none of 349 lenders named a node twice, and in 64 runs no copy was missing and the fullest node had 3,757 pages. With the final fix, none was missing in 60 runs.

We never saw a shortfall of 3% again. A model with the measured scatter gives one in 300 runs before the fix, and one in 300,000 after. It gives
some shortfall in 2.3% of runs before the fix, where we saw 1.8%.

**Not built.** A lender could move a full mirror's share to another node. Those pages would have no copy for a second, and owners would have to
hear of the move. So a lender that starts a mirror while only its other mirrors answer still names one twice, and stays with it.

**What 64 draws uncovered, which is still open.** They shift the simulator's random numbers, and `WithinTenEpochsBusyJobsAreAsQuickAsUnderExactLru/0`
then failed: in the tenth epoch, jobs beside a sleeper ran at 30%. The draws are not the cause. Over seeds 1 to 60, the slowest job falls below 80%
in some epoch from the 6th to the 20th for 27 seeds with 8 draws, and for 26 with 64. A slump lasts up to four epochs. So that test passes by the luck of its seed.
The final fix draws no more random numbers than before, which leaves this hidden.
