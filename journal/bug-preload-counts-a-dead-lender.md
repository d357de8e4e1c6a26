# Preload counts a dead lender

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** `preload` exits with 0 while a part of the index is in no memory, if a lender has died during the load.

With a site's epoch of 2 s, that holds for a death in its last several seconds. Nothing loads the part later, unless the index is pinned.

It should return when all is in memory.

**Cause,** from reading the code of 0.4.0: the last pass (src/core/directory/preload.cc:30-38) asks only the homes and the list of members, and both keep a dead lender for over two epochs.

**A possible fix,** not yet tried: in the counting pass, count only holders that have answered since it began.

**Test.** `tests/bugs/indexes/preload-counts-a-dead-lender.py` is expected to fail.
