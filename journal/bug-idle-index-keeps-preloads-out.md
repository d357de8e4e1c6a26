# In a small cluster, an idle index keeps preloads out

`idle-index-keeps-preloads-out` is open. It breaks the promise that `preload` takes memory that is free or stale.

**How it showed.** The tester of the operator's tools preloaded 80 MiB on one of three nodes of 32 MiB. That failed, as it should, and left both lenders full.
Nobody used those pages, and they were not pinned. Yet later preloads of 1 to 4 MiB failed with "room for only 0 B", also with the default epoch. Only a job that overflowed freed them.
A pin whose file had been too large, and was then replaced by a small one, was still not loaded after 100 s.

**Cause,** by reading. An idle index gives way only while `Budget::scarce` holds, which is when under a quarter of the pool is free.
That counts the preloading node's own free memory, a third here, though a preload uses only that of others.

**A possible fix.** Let a preload that finds no place report its need, and set only other nodes' free memory against that.

**Test.** `test_what_a_failed_preload_has_left_gives_way_to_the_next` failed 3 times of 3. It passed twice with six nodes and 200 MiB.
