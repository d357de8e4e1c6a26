# A volume of 0.4.0 that is moved before its next write tells nobody of the move

`move-after-an-upgrade-goes-unnoted` is open.

**How it showed.** The tester of the operator's tools wrote an ordinary volume under 0.4.0, upgraded all nodes, moved it to another node, ran `accept-loss` and saved a write. After that file was lost, the backup from before the move was served as `ok` on the first node. With one write between the upgrade and the move, [it is refused](bug-backup-from-before-a-move-is-served.md).

**Cause.** A root of 0.4.0 has no origin, and gets one only with a commit. Without it, `Catalog::number_commit` records no move.

**Test.** None in the suite, since it needs the program of 0.4.0 too.
