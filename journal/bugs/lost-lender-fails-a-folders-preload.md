# A lost lender fails a folder's preload

Found by the tester of the fixes for mounts and preloads.

**How it showed.** While nodes were killed, paused and cut off, 6 of 72 preloads of two files failed with "the other nodes have room for only 18.8 MiB of its 24.0 MiB". Nine tenths of the cluster's memory were free.

**Cause.** At its end, `preload` counts the earlier files again, and takes whatever is missing for displaced.

**Fix.** If a part is missing, it loads the files once more, and counts them all again.

**The second fix.** A second loss during that last count still failed it, and so did 1 of 449 preloads of one file. Each gave up after a fixed number of short counts, and blamed a lack of room. A preload now asks placement. While memory is free, it loads again up to 15 times, for a file and for a folder, and outlasts two stalls. If it gives up then, it says that nodes or links keep failing. With under a quarter of the memory free, a loss still passes for a lack of room.

**Test.** `test_a_preload_outlasts_a_death_between_two_files` and `Unused.APreloadOutlastsALossBeforeEachOfSeveralCounts`. No test has a second loss in a folder's last count.
