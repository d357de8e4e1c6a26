# FLUSH confirms writes that an emptied `run_dir` has lost

**Closed in 0.6.0.** Each file of changes begins with its own length, so what remained needs no write to the store. `test_some_files_of_writes_do_not_pass_for_all_in_a_new_run_dir[cut]` passes. See [volume-format-3](../decisions/volume-format-3.md). What follows is the state of 0.5.0.

This was `emptied-run-dir-hides-lost-writes`.

**How it showed.** The tester of the operator's tools killed a daemon with an answered write unsaved, and then truncated its `*.unsaved` file or removed all of `run_dir`. The next daemon listed the volume as `ok`, served the older data and confirmed a FLUSH. For a damaged `run_dir`, the manual promises `incomplete` and EIO. With the folder untouched, the write is there.

**Cause.** `UnsavedWrites::restore` takes a file's name as proof of its writes, since a promise has no length. The promises lie in `run_dir` too, so its removal looks like a reboot, although clients have lived on.

**Fix.** A promise has the number of bytes that were answered. If fewer are restored, the volume is `incomplete` before it can commit.
The volume's file has a copy of each promise, with the ids of the boot and of `run_dir`. It counts only in the same boot and another `run_dir`, so neither a reboot nor a restored store is taken for a loss.

**Cost.** A write without FUA waits for a second small write to `run_dir`. The first after each commit also waits for one to the store, which is not synced, but does wait while that is frozen.

**A store that is too full for the copy** at first did without it, and so hid the loss. Such a write is now saved before it is answered, from the volume's reserve. `test_nor_does_one_on_a_store_that_is_too_full_to_note_them` fails without that.

**Some files passed for all,** since the copy had no length. It now has the number of files, and their bytes as the last one began, and is written once for each new file. Bytes alone would not do: a large last file would hide a missing small one.
`test_some_files_of_writes_do_not_pass_for_all_in_a_new_run_dir` in `tests/system/volume/test_unsaved_writes.py` fails without that.

**What remains.** If `run_dir`'s promises are gone and the last file is also cut short after its first change, as by a broken copy to another node, the rest is not missed. That would take a write to the store for every answer.

**Test.** `test_no_flush_confirms_writes_that_run_dir_has_lost` in `tests/system/volume/test_volume_folders.py`.
