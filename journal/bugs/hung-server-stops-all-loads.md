# Hung server stops all loads

`hung-server-stops-all-loads` was found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** While one user's server hangs under a read, the node loads no other index into the cluster, and `preload` of a local file fails.

A user's job is reading an index when its server stops. Root's `preload` of a local file then says that the other nodes "have room for only 0 B", although they are empty. Other jobs' indexes are read from their disk or server each time.

A hung server should hold up only its readers.

**Cause,** from reading the code of 0.4.0: all sets of a node share a few background loads (src/core/owner/refill.cc:79), and a load keeps its turn until its read returns (bulk_loader.cc:125). The hung file's read-ahead takes them all.

**Fix.** Each device has its own turns in `Refill`, and can always get one buffer. Faults on one device no longer count as filling another, which had stopped the repair of heaps too. A time limit on a turn was rejected: a hung server would then take one more buffer each time.

**Cost.** Background loads take up to 4 MiB for each device, and not for the node.

**Test.** `test_its_reader_stops_no_load_of_another_index`.
