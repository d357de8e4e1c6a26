# A file from before a move is served for good if its node starts before the witnesses

This was `late-word-of-a-move-is-ignored`.

**How it showed.** The tester of the operator's tools set an ordinary volume's file aside with `mv`, moved a copy to another node, ran `accept-loss` and saved a write. With the cluster stopped, the newer file was lost and the old one put back. Its node started three seconds before the others. It served the old data as `ok`, also after four witnesses that knew of the move had answered. If all nodes start together, it is refused.

**Cause.** A file that `was_away` is no copy, so it becomes `unverified` when patience ends. `WitnessClient::judge` heeds word of a move only before that, since [the fix for restored volumes](accepted-clone-stops-the-live-volume.md).

**Fix.** Until witnesses have vouched for the file, each one's first answer counts. Only what a witness learns later is taken for a clone's move.
The node keeps its note that the file was away for as long. A witness now gives the move's commit, which the node compares with its last verified one, so a write and a restart meanwhile hide nothing.

**What remains.** The file is served until a witness answers, [like a snapshot](old-disk.md).

**Test.** `test_a_file_from_before_a_move_is_refused_once_its_witnesses_start` in `tests/system/volume/test_volumes_moved_again.py`.
