# A node did not start on a new store that has a volume's unsaved writes

`new-store-refuses-unsaved-files` is fixed. 0.4.0 has no such files.

**How it showed.** The tester of the operator's tools stopped a cluster under a strict volume's writer, and copied the volume's file and its `*.unsaved` file to a new store, as the manual says. The node exited with "holds other files or belongs to another user". It starts if the `*.unsaved` file is removed, which after a reboot loses answered writes.

**Cause.** In a folder without `node.lock`, `is_ours` in `src/config/node_lock.cc` allowed only `*.volume`.

**Fix.** It allows both.

**Test.** `test_a_new_store_takes_a_volume_with_its_unsaved_writes` in `tests/system/volume/test_volume_folders.py`.
