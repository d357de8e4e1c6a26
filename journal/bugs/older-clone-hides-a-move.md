# An older clone of a volume makes the witnesses forget its move

This was `older-clone-hides-a-move`.

**How it showed.** The tester of the operator's tools tried a backup on a third node under another name, and left it there. The volume was later written, moved to a second node, accepted and written again. After that file was lost, the backup from just before the move was served as `ok` on the first node. Without the clone, [it is refused](backup-from-before-a-move-is-served.md).

**Cause.** Each descendant tells of its own move every 2 s, for good. A witness has one record for all moves from one name and node, and `Witness::hear` keeps the last that it has heard, not the highest.

**Fix.** A witness keeps the highest commit from which the volume has moved, as it does for commits.

**Test.** `test_a_backup_from_before_a_move_is_refused_beside_an_older_clone` in `tests/system/volume/test_volumes_moved_again.py`.
