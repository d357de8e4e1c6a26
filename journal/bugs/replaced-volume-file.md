# FLUSH confirmed writes to a volume whose file had been replaced

Found by a tester of the operator's tools, who restored a backup under a running node. The manual did not say to stop it. The node went on writing to the unlinked file, and the flushed writes were gone at its next start.

**The first fix** failed the sync of a file that had no name left. A tester of that fix restored with `cp -b`, beside a backup of hard links, and by exchanging the store's folder. The old file kept a name, and FLUSH succeeded.

**Fix.** After each sync, the volume's path must lead to the file that the node has open, since the next daemon will open that path. If not, the sync fails, the volume is read-only until a restart, and `volume list` says why.
That also covers a file that is moved away or mounted over. Further links, and a folder that is moved and linked to, do no harm. It costs an `lstat` and an `fstat` for each sync, on a worker.

Its fixer saw, by reading, that `create` and `delete` synced the folder that the node had found at its start. A new volume in a store that was mounted later could lose its name in a power loss. They now open the folder each time.

**Tests.** `test_a_flush_fails_if_the_volumes_file_was_replaced_under_the_node` and `test_a_new_volumes_name_is_synced_in_the_folder_that_has_it` fail without these.
`test_a_flush_succeeds_while_the_volumes_path_leads_to_its_file` guards the harmless changes.

**What is left.** A file that is written over in place is damaged like any other, and its pages fail their checksums.

The tester also met two costs of earlier fixes: [a false FLUSH error after a restore](flush-after-daemon-death.md), and [an empty volume that waited for a large one](openings-of-volumes.md).
