# A volume stops being `incomplete` without `accept-loss`

**Closed in 0.6.0.** A moved file that has no draft of its last commit is `incomplete` until `accept-loss`, since it cannot tell. `test_a_moved_file_confirms_no_flush_if_its_release_could_hide_a_loss` holds that with a file that 0.4.0 wrote. See [volume-format-3](../decisions/volume-format-3.md). What follows is the state of 0.5.0.

This was `incomplete-is-forgotten`.

**How it showed.** The tester of the operator's tools stopped a node whose volume was `incomplete`, removed its `run_dir` and started it again, with no reboot. The volume was `ok`, and FLUSH succeeded without the lost writes. Renaming the volume's file does the same, also before any client has been told: a daemon of 0.4.0 died with an answered write, and the renamed volume confirmed a FLUSH. After a plain restart, FLUSH still fails.

**Cause.** `Promises::note_broken` writes only to `run_dir`, and the store's copy of the promise goes with the next commit. `UnsavedWrites::follow_renaming` gives a new name the files of writes, but neither the promise nor the note of a loss.

**Fix.** A loss is copied to [the promise in the volume's file](move-after-a-crash-loses-writes.md), as a commit that [is never reached](new-witnesses-hide-a-loss.md).

**A daemon of 0.4.0 writes no such copy,** so a file that was renamed after its crash hid the loss. A promise whose volume has gone now passes to the file that has the commit just before it. Generations are unique, so that is the same volume.

**What remains.** If such a file is moved to another node before a later daemon has opened it, nothing there can tell of the loss. 0.4.0 left it neither in the file nor with witnesses, so no fix is possible. The changelog says to check such volumes.

**Tests.** `test_a_volume_stays_incomplete_in_a_new_run_dir` in `tests/system/volume/test_untold_volume_troubles.py`, and `test_a_renamed_volume_tells_of_writes_that_a_daemon_of_0_4_0_has_lost` in `test_unsaved_writes.py`.

**Test of what remains.** `test_a_strict_volume_that_is_moved_after_a_crash_confirms_no_lost_write[0.4.0]`, which erases the promise's copy from the file.
