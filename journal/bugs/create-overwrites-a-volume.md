# `volume create` replaced a saved volume

First found by the review of 0.2.0.

A node that started before its store was mounted did not know the volumes there. Creating one of the same name renamed a new file
over the saved one, and a create that failed removed it. Only the list that was made at the start had been asked.

The rename now has `RENAME_NOREPLACE`, and a failed create removes the name only if it gave it. The message says to restart the node.
The unit waits for the default store's mount.

`test_create_leaves_a_volume_that_came_into_the_store_late` fails without the fix. There is no cost.

A tester of operations found the other order: a volume is created first, and the store is mounted over it. `delete` then unlinked its namesake there, and
`accept-loss` opened that for the wrong user. Both now compare the file's identity with the one that the node knows, and a loaded root must have the known owner.
So a store needs inode numbers that last while the node runs. The test is `test_a_volume_that_came_into_the_store_late_is_not_taken_for_its_namesake`.
