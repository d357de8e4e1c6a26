# Deleting an older backup on a strict volume's former node stops the moved volume

This was `deleting-older-copy-stops-moved-strict-volume`.

**How it showed.** The tester of the fixes to volumes moved a strict volume and wrote to it. Its first node came back with an earlier backup, which was `outdated`. Deleting that had the moved volume refused as deleted. With the file from the time of the move, it goes on.

**Cause.** `Catalog::remove` spares the witnesses' notes only if the file is the last that this node has saved.

**Fix.** An old copy's deletion is noted only if the newest note was made at its own node's address. A term has 24 bits of a hash of that address in place of random ones, so no message or file changes, and witnesses of 0.4.0 will do.

**What failed.** The first fix looked for word of a move. That needed a commit on the new node, and missed [a second move](second-move-goes-unnoted.md) and [a tried backup](deleting-a-tried-backup-stops-the-volume.md).

**Cost.** If the newest copy last ran at another address or under 0.4.0, and is lost, only the ordinary checks keep it from returning after an old copy was deleted.

**Test.** `test_deleting_an_older_backup_leaves_the_moved_strict_volume` in `tests/system/volume/test_volume_upkeep.py`, and `test_deleting_a_backup_spares_a_moved_strict_volume_that_has_saved_nothing`.
