# Mirrors stay in own rack

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After a rack's uplink has been down for a few seconds, its lenders keep their second copies in their own rack for good.

They replace the mirrors that they have lost with nodes of their own rack, as a last resort, and never go back. When that rack is lost later, however much later, its pages and their second copies go together, and the owner reads them all from its disk.

Second copies should hide a rack's loss, with no disk read. The control leaves out the earlier cut.

**Cause,** from reading the code of 0.4.0: src/core/replicas/replicator.cc:260 falls back on the own rack, and the review at line 222 ends a mirror only if it is lost or of the wrong kind.

**Fix.** The review replaces a mirror in the own rack once it is 5 s old and another rack has room, at the pace at which mirrors change their kind. Its pages have no second copy until the new one is filled.

**Test.** `SecondCopiesLeaveTheirRackOnceItIsBack`. The reproducer was `cluster/mirrors-stay-in-own-rack`.
