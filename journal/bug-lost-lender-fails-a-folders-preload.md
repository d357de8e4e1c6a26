# A lost lender fails a folder's preload

Found by the tester of the fixes for mounts and preloads.

**How it showed.** While nodes were killed, paused and cut off, 6 of 72 preloads of two files failed with "the other nodes have room for only 18.8 MiB of its 24.0 MiB". Nine tenths of the cluster's memory were free.

**Cause.** At its end, `preload` counts the earlier files again, and takes whatever is missing for displaced.

**Fix.** If a part is missing, it loads the files once more, and counts them all again.

**What is left.** A second loss during that last count still fails it. Under the same faults, 1 of 449 preloads of one file failed too. By reading, the homes dropped a paused holder between two passes while it was still a member, which passes for a file that is too big. A preload that has loaded nothing no longer concludes that. No test reaches that moment.

**Test.** `test_a_preload_outlasts_a_death_between_two_files`.
