# FLUSH confirmed writes to a volume whose file had been replaced

Found by a tester of the operator's tools, who restored a backup under a running node. The manual did not say to stop it. The node went on writing to the unlinked file, and the flushed writes were gone at its next start.

**Fix.** A sync of a file that has no name left fails, which makes the volume read-only until a restart. The manual says how to take and restore a backup. It costs an `fstat` for each sync.

**Test.** `test_a_flush_fails_if_the_volumes_file_was_replaced_under_the_node`.

**What is left.** A file that is written over in place is not noticed, and its pages then fail their checksums. One that keeps another name gets the writes there, and FLUSH succeeds. That is open, no fix was tried, and the test's second case is expected to fail.

The tester also met two costs of earlier fixes, which the manual now names. The first FLUSH after a restore fails once, since the node had promised a later commit. And maps are read one at a time, so an empty volume waits for a large one.
