# One cut link fails a preload

**Fixed.** Found by the tester of the fixes for mounts and preloads. It came with the fix of [preload-counts-a-dead-lender](preload-counts-a-dead-lender.md).

**How it showed.** The preloading node was cut off from one lender, in one direction or both. After 12 s, `preload` said that "the other nodes have room for only 256.0 KiB of its 64.0 MiB", although all of it was in their memory. It used to succeed.

**Cause.** The count stops at the first run of a holder that is silent and stays a member.

**Fix.** A holder that is still a member after those 12 epochs answers the others. The count then begins again, and believes the homes. The wait remains.

**The second fix.** While each count waited anew, 3 of 19 runs still failed, with some 7 of 8 MiB counted. With one wait for each preload, none of 27 did. The two nodes are also homes, and may forget each other during a wait. That cause is unproved: 60 cuts in the simulator did not show it. But a short count [no longer ends a preload](lost-lender-fails-a-folders-preload.md) while memory is free, whatever its cause. And only the holders that were waited for are believed, so one that dies later is not counted.

**Tests.** `test_a_lender_counts_that_only_the_others_can_reach` shows the first fix. Without the second it passed 32 of 32 runs, since its preload seldom counts twice.
`APreloadWaitsOnceForAHolderThatOnlyTheOthersCanReach` drops runs during the wait, so that it must. It fails if each count waits anew. `APreloadOutlastsALossBeforeEachOfSeveralCounts` shows that a short count does not end it.
