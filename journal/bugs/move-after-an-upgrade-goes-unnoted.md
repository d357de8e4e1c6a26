# A volume of 0.4.0 that is moved before its next write tells nobody of the move

This was `move-after-an-upgrade-goes-unnoted`.

**How it showed.** The tester of the operator's tools wrote an ordinary volume under 0.4.0, upgraded all nodes, moved it to another node, ran `accept-loss` and saved a write. After that file was lost, the backup from before the move was served as `ok` on the first node. With one write between the upgrade and the move, [it is refused](backup-from-before-a-move-is-served.md).

**Cause.** A root of 0.4.0 has no origin, and gets one only with a commit. Without it, `Catalog::number_commit` records no move.

**Fix.** `accept-loss` on a root without an origin records a move from an unknown node. That is told round the ring, to eight members every 2 s, and those who know the generation at another address note it.
Writing the origin at the upgrade was rejected: that commit would make every earlier backup outdated.

**Cost.** Among 1,000 nodes, the word may take four minutes to arrive.

**Test.** `test_a_backup_from_before_a_move_is_refused_though_its_root_had_no_origin` in `tests/system/volume/test_volumes_moved_again.py`, with a file of 0.2.0.
