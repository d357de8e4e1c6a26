# A volume that is moved after a crash loses answered writes in silence

**Open.** No fix has been tried.

**How it showed.** The tester of the operator's tools killed a daemon with an answered write to a strict volume unsaved. The node was then stopped, as the manual asks, and the volume's files in the store went to another node. There it was `ok`, served the older data and confirmed a FLUSH. The manual says that every answered write outlives the daemon, or else FLUSH fails. With the files of `run_dir/unsaved` moved too, the write is there.

**Cause.** After a crash, the writes are only in `run_dir`, and the promise is only in that node's notes. Neither the volume's file nor its witnesses know of them. The manual's steps for a move do not name `run_dir`. By reading, the same follows a stop on a full or failing store, which is a usual reason for a move.

**Test.** `test_a_strict_volume_that_is_moved_after_a_crash_confirms_no_lost_write` in `tests/system/test_untold_volume_troubles.py`.
