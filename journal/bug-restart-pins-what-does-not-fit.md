# A restart pins a replacement that does not fit

**Partly fixed.**

**How it showed.** The tester of the operator's tools replaced a pinned file by one larger than the cluster, which rightly was not pinned. After a restart of the pinning node, it had 93 of the lenders' 96 MiB pinned, and a preload of another file found no room. Without the restart nothing is pinned.

**Cause.** `has_fitted` is not saved, and a new daemon pins the first file that it finds. [The earlier fix](bug-pin-takes-the-whole-cluster.md) notes that only for a file that is replaced while the node is down.

**Fix.** `pins` marks a file that has not been seen to fit, by a plus sign before the user's number, which 0.4.0 reads too. A file that is replaced while the node is down is still pinned unseen.

**Test.** `test_a_restart_pins_no_replacement_that_did_not_fit` in `tests/system/test_pins_and_their_status.py`. `test_nor_one_that_came_while_the_node_was_down` shows what is left.
