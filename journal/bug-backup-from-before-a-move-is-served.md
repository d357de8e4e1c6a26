# A backup from before a move is served as the newest copy

`backup-from-before-a-move-is-served` is open. It breaks the promise that an old copy of a volume is refused until `accept-loss`.

**How it showed.** The tester of the operator's tools moved an ordinary volume's file from node 0 to node 1 as the manual says, kept a backup, ran `accept-loss` there and saved a write.
Node 1 then lost the file, and the backup was restored on node 0. It was listed as `ok` and served the old data, though all five nodes were up, and had had time to hear of the later write.

**Cause.** Witnesses keep a record for each address and name (`Witness::hear`). The one for node 0 still names the backup's commit, and so confirms the copy. The generation that `accept-loss` begins on node 1 does not say which it follows.

**A possible fix.** Let the news of a generation name the one before it, and let a witness answer with the successor, whatever its address. That makes an original outdated once a copy of the same name is accepted elsewhere, as for a strict volume.
In a large cluster the two nodes have other witnesses, so the root must also keep the former address. A smaller step is to withdraw a volume's confirmation when its node starts without the file.

**Test.** `test_a_backup_from_before_a_move_is_refused` failed 3 times of 3. It passes with a strict volume.
