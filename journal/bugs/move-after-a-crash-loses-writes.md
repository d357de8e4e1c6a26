# A volume that is moved after a crash loses answered writes in silence

This was `move-after-a-crash-loses-writes`.

**How it showed.** The tester of the operator's tools killed a daemon with an answered write to a strict volume unsaved. The node was then stopped, as the manual asks, and the volume's files in the store went to another node. There it was `ok`, served the older data and confirmed a FLUSH. The manual says that every answered write outlives the daemon, or else FLUSH fails. With the files of `run_dir/unsaved` moved too, the write is there.

**Cause.** After a crash, the writes are only in `run_dir`, and the promise is only in that node's notes. Neither the volume's file nor its witnesses know of them. The manual's steps for a move do not name `run_dir`. By reading, the same follows a stop on a full or failing store, which is a usual reason for a move.

**Fix.** The copy of the promise now lies in a spare slot of the volume's own file, with the name and address under which it was made. Elsewhere, a volume that lacks the promised writes is `incomplete`. That replaces the store's file `promised`, which no release had. The manual's steps name the files of writes.
An extended attribute was rejected, since `scp` and `rsync` drop it. Writing through the log's queue would make each first write wait behind the volume's data.

**Cost.** The first write without FUA after each commit waits for one direct write of 8 KiB, with no sync.

**Test.** `test_a_strict_volume_that_is_moved_after_a_crash_confirms_no_lost_write` in `tests/system/volume/test_untold_volume_troubles.py`.
