# Preload counts a dead lender

`preload-counts-a-dead-lender` was found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** `preload` exits with 0 while a part of the index is in no memory, if a lender has died during the load.

With a site's epoch of 2 s, that holds for a death in its last several seconds. Nothing loads the part later, unless the index is pinned.

It should return when all is in memory.

**Cause,** from reading the code of 0.4.0: the last pass (src/core/directory/preload.cc:30-38) asks only the homes and the list of members, and both keep a dead lender for over two epochs.

**Fix.** The counting pass probes each holder, and counts only those that have answered since it began. It waits for a silent one until that is no member, and then loads its part again. Taking 50 ms of silence for a death would fail preloads on a busy machine.

**Cost.** One probe for each holder in a count. After a death, the preload takes some epochs longer.

**What is left.** If a holder stays a member and is out of this node's reach, the preload [counts it after 12 epochs](one-cut-link-fails-a-preload.md).

**Test.** `test_a_dead_lenders_part_is_loaded_again`.
