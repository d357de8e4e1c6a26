# A volume stops being `incomplete` without `accept-loss`

This was `incomplete-is-forgotten`.

**How it showed.** The tester of the operator's tools stopped a node whose volume was `incomplete`, removed its `run_dir` and started it again, with no reboot. The volume was `ok`, and FLUSH succeeded without the lost writes. Renaming the volume's file does the same, also before any client has been told: a daemon of 0.4.0 died with an answered write, and the renamed volume confirmed a FLUSH. After a plain restart, FLUSH still fails.

**Cause.** `Promises::note_broken` writes only to `run_dir`, and the store's copy of the promise goes with the next commit. `UnsavedWrites::follow_renaming` gives a new name the files of writes, but neither the promise nor the note of a loss.

**Fix.** A loss is copied to [the promise in the volume's file](bug-move-after-a-crash-loses-writes.md), as a commit that [is never reached](bug-new-witnesses-hide-a-loss.md).

**What remains.** A daemon of 0.4.0 writes no such copy. If it dies with an answered write, and the file is renamed or moved before a later daemon has opened it, nothing tells of the loss. That has no test.

**Test.** `test_a_volume_stays_incomplete_in_a_new_run_dir` in `tests/system/test_untold_volume_troubles.py`.
