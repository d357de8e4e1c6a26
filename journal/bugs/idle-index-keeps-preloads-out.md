# In a small cluster, an idle index keeps preloads out

`idle-index-keeps-preloads-out` broke the promise that `preload` takes memory that is free or stale.

**How it showed.** The tester of the operator's tools preloaded 80 MiB on one of three nodes of 32 MiB. That failed, as it should, and left both lenders full.
Nobody used those pages, and they were not pinned. Yet later preloads of 1 to 4 MiB failed with "room for only 0 B", also with the default epoch. Only a job that overflowed freed them.
A pin whose file had been too large, and was then replaced by a small one, was still not loaded after 100 s.

**Cause,** by reading. An idle index gives way only while `Budget::scarce` holds, which is when under a quarter of the pool is free.
That counts the preloading node's own free memory, a third here, though a preload uses only that of others.

**Fix.** A preload that has found no place for an epoch, while memory does not count as scarce, sends `MakeWay` to the members. A full lender then gives up a quarter of each other index that is idle and has no pin, as it does in a shortage. That happens only in clusters of up to 32 nodes.

At first, full meant under 1 MiB free. The tester of that fix found that lenders with 3 MiB neither took pages nor made way, since a node's share of that is too small for a load. It now means under 8 MiB.

**Cost.** A lender of 0.4.0 counts that message as `malformed`, and keeps its pages.

**Test.** `test_what_a_failed_preload_has_left_gives_way_to_the_next` and `test_idle_indexes_give_way_on_lenders_that_are_nearly_full`.
