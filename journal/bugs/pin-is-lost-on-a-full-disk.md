# A pin that is made on a full store is gone after a restart

`pin-is-lost-on-a-full-disk` broke the promise that a pin outlasts a restart.

**How it showed.** The tester of the operator's tools ran `preload --pin` while the node's store was full. It gave status 0, and only the log had a warning. Room was made, and the node was restarted seconds later. It had no pin.

**Cause.** `Preloads::finish` answers before `PinnedIndexes::save` has written the file, and a failed write is not tried again. By reading, an unpinning is lost in the same way, a stop does not wait for the write, and the file is never synced.

**Fix.** `--pin` answers only once the list is saved and synced, and otherwise fails with the disk's error. The node tries again every two seconds. This is `indexes/pin-is-not-saved-on-a-full-disk`, which the tester of indexes found too.

**Test.** `test_a_pin_that_is_confirmed_on_a_full_disk_outlasts_a_restart`. None cuts the power.
