# A backup from before a move is served as `ok` if it was set aside with `mv`, or the volume got a new name

This was `renamed-backup-from-before-a-move-is-served`.

**How it showed.** The tester of the fixes to volumes moved a volume to another node, ran `accept-loss`, saved a write, and lost that file. The backup from before the move was served as `ok` on the first node in two cases: if it had been renamed out of the store and back, and if the volume had another name on the second node. With a copy and the same name, [it is refused](backup-from-before-a-move-is-served.md).

**Cause.** `WitnessClient::judge` heeds a move only for a copy, and a renamed file is none. `Catalog::number_commit` records no move if the name has changed.

**Fix.** A move names the former name too. A node that starts without a volume's file notes that, and word of a move then counts for that file as for a copy. One that never left the store of a starting node is still taken for a volume of its own.

**Test.** `test_a_backup_from_before_a_move_is_refused_despite_renaming` in `tests/system/volume/test_volume_upkeep.py`.
