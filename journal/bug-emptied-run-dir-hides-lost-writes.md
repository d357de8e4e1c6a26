# FLUSH confirms writes that an emptied `run_dir` has lost

`emptied-run-dir-hides-lost-writes` is open.

**How it showed.** The tester of the operator's tools killed a daemon with an answered write unsaved, and then truncated its `*.unsaved` file or removed all of `run_dir`. The next daemon listed the volume as `ok`, served the older data and confirmed a FLUSH. For a damaged `run_dir`, the manual promises `incomplete` and EIO. With the folder untouched, the write is there.

**Cause.** `UnsavedWrites::restore` takes a file's name as proof of its writes, since a promise has no length. The promises lie in `run_dir` too, so its removal looks like a reboot, although clients have lived on.

**Test.** `test_no_flush_confirms_writes_that_run_dir_has_lost` in `tests/system/test_volume_folders.py`.
