# Hung mount delays other nodes

Found by reading the manual and journal of 0.4.0 against its promises.

**KH12, partly fixed.** One node's hung mount delayed other nodes' readers of that index by 20 s, since they waited while its claim lasted. See [indexes-on-a-server](../decisions/indexes-on-a-server.md).

**Fix.** A reader stops waiting for another's load after 2 s, or four times its own slowest read if that is longer, and reads the server itself: [first a page, then a run at a time](slow-server-is-read-by-all.md). For the next 20 s it waits only 50 ms, or that multiple.

**What failed.** Renewing a claim only on progress was written first, and dropped: a loader cannot tell a hang from a long queue, which `ClaimsLastThroughALongQueue` has. Only a node that is being served can.
Without the shorter second wait, a reader paid 2 s for each hung megabyte, and its test still failed.

**What is left.** Those first 2 s. A `preload` on another node still waits for the 20 s.

**Test.** `test_one_nodes_hung_mount_holds_up_no_reader_on_another` and `Server.NorDoesItHoldUpAReaderForLong`.

**Test of what remains.** `test_one_nodes_hung_mount_holds_up_no_reader_on_another[preload]`.
