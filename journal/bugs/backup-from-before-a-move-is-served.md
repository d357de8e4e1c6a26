# A backup from before a move was served as the newest copy

`backup-from-before-a-move-is-served` broke the promise that an old copy of a volume is refused until `accept-loss`.

**How it showed.** The tester of the operator's tools moved an ordinary volume's file from node 0 to node 1 as the manual says, kept a backup, ran `accept-loss` there and saved a write.
Node 1 then lost the file, and the backup was restored on node 0. It was listed as `ok` and served the old data, though all five nodes were up, and had had time to hear of the later write.

**Cause.** Witnesses keep a record for each address and name (`Witness::hear`). The one for node 0 still names the backup's commit, and so confirms the copy. The generation that `accept-loss` begins on node 1 does not say which it follows.

**Fix.** The root keeps the address from which it was moved, and the commit that it had then. Its node tells that address's witnesses every 2 s, and they then confirm no copy there with that commit or an earlier one.
Making the old address outdated was rejected: checking a backup on another node would then stop the live volume. So a file that stays in place goes on as a volume of its own.

**Cost.** Two messages have a further field, which 0.4.0 ignores. A volume must have been saved once by this release before its move.

**Test.** `test_a_backup_from_before_a_move_is_refused` failed 3 times of 3 without the fix. `test_a_volume_goes_on_though_a_copy_was_accepted_on_another_node` guards the other side.
