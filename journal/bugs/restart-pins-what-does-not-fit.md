# A restart pins a replacement that does not fit

**Fixed.**

**How it showed.** The tester of the operator's tools replaced a pinned file by one larger than the cluster, which rightly was not pinned. After a restart of the pinning node, it had 93 of the lenders' 96 MiB pinned, and a preload of another file found no room. Without the restart nothing is pinned.

**Cause.** `has_fitted` is not saved, and a new daemon pins the first file that it finds. [The earlier fix](pin-takes-the-whole-cluster.md) notes that only for a file that is replaced while the node is down.

**Fix.** `pins` ends with the size of each file that was seen to fit, where 0.4.0 has stopped reading. A new daemon pins a larger file only once it has seen that fit. A first fix only marked the files that had not fitted, and so missed one that came while the node was down.
A list that 0.4.0 saved has no sizes, so its files are taken to fit once.

**Tests.** `test_a_restart_pins_no_replacement_that_did_not_fit` and `test_nor_one_that_came_while_the_node_was_down`, in `tests/system/files/test_pins_and_their_status.py`.
