# Idle cluster drops preloaded index

Its reproducer was `idle-cluster-drops-preloaded-index`.

**Fixed.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** On a cluster with no job at all, an index that takes over three quarters of the lenders' memory cannot be preloaded, or loses a quarter within seconds.

Eight lenders have 496 MiB free, and the index has 420. `preload` says that they "have room for only" about 370. A quicker load exits with 0, and is cut down just afterwards.

It fits, so it should load, and "an index that nobody uses stays while the cluster has free memory" (docs/indexes.md).

**Cause,** from reading the code of 0.4.0: src/core/directory/holdings.cc:225 drops a set that has served nothing for four epochs whenever under a quarter of the pool is free (src/core/epochs/budget.cc:283). It asks neither whether anybody wants the memory, nor whether the set is just being loaded.

**Fix.** A set makes way only while the plan shows demand, stale pages or no free memory, and not within four epochs of a run's arrival. A preload that finds no room now asks for it in any cluster, 32 members an epoch, since it can no longer count on a free quarter. Any demand at all still cuts an unused index down until a quarter is free.

**Test.** `Unused.ItStaysOnFullLendersWhileNobodyWantsTheirMemory`. In the tester's case all 420 MiB stay.
