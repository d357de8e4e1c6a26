# Deleting an old copy stopped the moved strict volume

**How it showed.** The tester of volumes found it, as `deleting-old-copy-stops-moved-strict-volume`. The live volume was refused as deleted.

**Cause.** A copy that the witnesses contradicted noted a deletion for all.

**Fix.** It notes nothing if the ordinary witnesses vouch that it is the last that this node saved, since the newer copy is then on another. Never noting was rejected: a volume that is deleted on a snapshot must not return with the newest disk.

**What remains.** If the moved volume has saved nothing yet, or the old node's ordinary witnesses are silent, the deletion counts for all as before. `accept-loss` then brings the live volume back whole.

**Test.** `test_deleting_what_a_move_has_left_does_not_stop_the_moved_volume` fails without the fix.
