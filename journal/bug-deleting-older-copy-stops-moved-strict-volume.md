# Deleting an older backup on a strict volume's former node stops the moved volume

This was `deleting-older-copy-stops-moved-strict-volume`.

**How it showed.** The tester of the fixes to volumes moved a strict volume and wrote to it. Its first node came back with an earlier backup, which was `outdated`. Deleting that had the moved volume refused as deleted. With the file from the time of the move, it goes on.

**Cause.** `Catalog::remove` spares the witnesses' notes only if the file is the last that this node has saved.

**Fix.** A strict volume tells of its move too, and an outdated copy whose witnesses know of one notes no deletion. That needs a commit on the new node, and a backup of the generation that moved.

**Test.** `test_deleting_an_older_backup_leaves_the_moved_strict_volume` in `tests/system/test_volume_upkeep.py`.
