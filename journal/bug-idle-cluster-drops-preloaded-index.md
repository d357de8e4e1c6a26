# Idle cluster drops preloaded index

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** On a cluster with no job at all, an index that takes over three quarters of the lenders' memory cannot be preloaded, or loses a quarter within seconds.

Eight lenders have 496 MiB free, and the index has 420. `preload` says that they "have room for only" about 370. A quicker load exits with 0, and is cut down just afterwards.

It fits, so it should load, and "an index that nobody uses stays while the cluster has free memory" (docs/indexes.md).

**Cause,** from reading the code of 0.4.0: src/core/directory/holdings.cc:225 drops a set that has served nothing for four epochs whenever under a quarter of the pool is free (src/core/epochs/budget.cc:283). It asks neither whether anybody wants the memory, nor whether the set is just being loaded.

**A possible fix,** not yet tried: count an arriving run as use, and make way only while some node reports demand.

**Test.** `tests/bugs/indexes/idle-cluster-drops-preloaded-index.py` is expected to fail.
