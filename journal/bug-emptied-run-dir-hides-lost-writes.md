# FLUSH confirms writes that an emptied `run_dir` has lost

`emptied-run-dir-hides-lost-writes` is fixed for a cut or missing file, and open for a `run_dir` that is gone altogether.

**How it showed.** The tester of the operator's tools killed a daemon with an answered write unsaved, and then truncated its `*.unsaved` file or removed all of `run_dir`. The next daemon listed the volume as `ok`, served the older data and confirmed a FLUSH. For a damaged `run_dir`, the manual promises `incomplete` and EIO. With the folder untouched, the write is there.

**Cause.** `UnsavedWrites::restore` takes a file's name as proof of its writes, since a promise has no length. The promises lie in `run_dir` too, so its removal looks like a reboot, although clients have lived on.

**Fix.** A promise has the number of bytes that were answered. If fewer are restored, the volume is `incomplete` before it can commit.

**Cost.** A write without FUA waits for a second small write to `run_dir`.

**What remains.** To tell a removed `run_dir` from a reboot, the promise and the boot's id would have to lie elsewhere. In the store, every write would wait for that disk, and a backup would bring old promises back.
The folder of `--state` is optional, and is `run_dir` by default. Neither was built.

**Test.** `test_no_flush_confirms_writes_that_run_dir_has_lost` in `tests/system/test_volume_folders.py`.
