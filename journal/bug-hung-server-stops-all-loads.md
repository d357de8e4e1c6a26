# Hung server stops all loads

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** While one user's server hangs under a read, the node loads no other index into the cluster, and `preload` of a local file fails.

A user's job is reading an index when its server stops. Root's `preload` of a local file then says that the other nodes "have room for only 0 B", although they are empty. Other jobs' indexes are read from their disk or server each time.

A hung server should hold up only its readers.

**Cause,** from reading the code of 0.4.0: all sets of a node share a few background loads (src/core/owner/refill.cc:79), and a load keeps its turn until its read returns (bulk_loader.cc:125). The hung file's read-ahead takes them all.

**A possible fix,** not yet tried: stop counting a load that has been out for long, or give each device turns of its own.

**Test.** `tests/bugs/indexes/hung-server-stops-all-loads.py` is expected to fail.
