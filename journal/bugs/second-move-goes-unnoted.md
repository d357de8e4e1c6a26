# Deleting the file that a second move has left behind stops a strict volume

This was `second-move-goes-unnoted`.

**How it showed.** The tester of the operator's tools moved a strict volume to a node that is none of its witnesses, and then back or to a third, with a saved write after each move. It was `ok` each time, so the manual asks for no `accept-loss`. Deleting the `outdated` file on the second node had the live volume refused as deleted. The manual says that this removes only that file. With `accept-loss` after each move, the volume goes on.

**Cause.** `Catalog::number_commit` changes `root.origin` only with a new generation, so no move from the second node is ever recorded. The ordinary witnesses of that node never make the volume `current` either. `Catalog::remove` then finds no sign of a newer copy elsewhere, and calls `Quorum::end`.

**Fix.** [The witnesses say where the volume last ran](deleting-older-copy-stops-moved-strict-volume.md).

**Test.** `test_deleting_what_a_second_move_has_left_spares_the_strict_volume` in `tests/system/volume/test_volumes_moved_again.py`.
