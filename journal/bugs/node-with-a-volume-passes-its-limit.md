# A node with a volume passed its limit

**How it showed.** KP23: the round `silent-witnesses` failed now and then, with a node 104 KiB over. KP32: a map was not counted while it was read.

**Cause.** A trap in the ledger logged each new peak within the reserve or over the limit. Of 121 in three runs, 115 came from `VictimCache::pass_on_surplus`. Leftover pages may lie in the reserve because they give way at once. Passed on, they became charged frames, and silent lenders kept them so until the reserve was gone. Whatever could not wait then passed the limit. The first guess, the refill's buffers, was wrong.

The volume also took memory by force: for the nodes that an erasure or the cleaner changes, for a commit's upper nodes and root, for reading its map, and for its tables at the opening.

**Fix.** Passing on leaves half of the reserve. Each of the volume's steps waits for its memory, and `TableCharge` charges a map node by node as it is read.

**What was not seen.** In about 20 runs of 0.4.0 the trap caught the node over its limit twice, by one page. The 104 KiB themselves did not recur.

**Test.** `ThatWaitForSilentLendersLeaveRoomForFramesThatCannotWait`, `ErasuresOnAFullNodeStayWithinItsMemory` and `AVolumeOpensWithinTheMemoryOfAFullNode`.
