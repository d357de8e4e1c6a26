# A pin that is made on a full store is gone after a restart

`pin-is-lost-on-a-full-disk` is open. It breaks the promise that a pin outlasts a restart.

**How it showed.** The tester of the operator's tools ran `preload --pin` while the node's store was full. It gave status 0, and only the log had a warning. Room was made, and the node was restarted seconds later. It had no pin.

**Cause.** `Preloads::finish` answers before `PinnedIndexes::save` has written the file, and a failed write is not tried again. By reading, an unpinning is lost in the same way, a stop does not wait for the write, and the file is never synced.

**A possible fix.** Answer once the file is synced, and fail the command otherwise.

**Test.** `test_a_pin_that_is_confirmed_on_a_full_disk_outlasts_a_restart` failed 3 times of 3. It passes on a store with room.
