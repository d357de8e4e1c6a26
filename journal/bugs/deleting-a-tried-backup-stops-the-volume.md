# Deleting a strict volume's backup on another node stops the live volume

This was `deleting-a-tried-backup-stops-the-volume`.

**How it showed.** The tester of the operator's tools put an older backup of a strict volume on a node that had never had it. It was `outdated`, and the tester deleted it, as the manual suggests. The live volume, which had never moved, was then refused as deleted. It goes on while the backup merely lies there.

**Cause.** `Catalog::remove` notes a deletion for all copies unless it has a sign that a newer one lives on another node. The only signs are the node's own last commit and word of a move from it. That the file's origin is another node does not count. [A second move](second-move-goes-unnoted.md) ends in the same way.

**Fix.** [The witnesses say where the volume last ran](deleting-older-copy-stops-moved-strict-volume.md).

**Test.** `test_deleting_a_backup_on_another_node_spares_the_strict_volume` in `tests/system/volume/test_volumes_moved_again.py`.
