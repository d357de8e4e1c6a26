# Forgotten boot is replayed

Found by reading the manual and journal of 0.4.0 against its promises.

**KS16, fixed.** Messages could be replayed once their boot had been silent while 16,384 others spoke.

**Cause.** Its replay window was forgotten, and the next one started empty.

**Fix.** The window's highest number is kept, and a new window admits nothing up to it. A challenge would need no memory, but would cost every first contact a round trip.

**Cost.** About 60 bytes for each such boot, until the daemon ends: under 1 MB a day if ten new boots a minute all speak to this node. Only holders of the key add to it.

**Test.** `ABootThatWasLongSilentCannotBeReplayed`.
