# After `run_dir` was removed under a volume's writer, no daemon starts

This was `removed-run-dir-stops-the-next-daemon`. 0.4.0 has it too.

**How it showed.** The tester of the operator's tools removed a running node's `run_dir` while a client wrote to a volume, and restarted the node to get its sockets back. It exited with "holds other files or belongs to another user". A node whose `run_dir` is removed after it has stopped does start.

**Cause.** `RecordFile::write` makes the folder again, without `node.lock`. `is_ours` in `src/config/node_lock.cc` then takes `promises`, `last-commits` and `unsaved` for a stranger's files.

**Fix.** It knows the files that a running node makes again, in `run_dir` and in the store.

**Test.** `test_a_node_starts_although_run_dir_was_removed_under_a_writer` in `tests/system/volume/test_volume_folders.py`.
