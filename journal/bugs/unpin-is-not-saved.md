# A confirmed unpinning is undone by a restart

**Fixed.**

**How it showed.** The tester of the operator's tools unpinned one of two files while the pinning node's store was full. The command said "removed 1 pin" with status 0. After a restart of that node, the file was pinned again. With room in the store it stays unpinned.

**Cause.** `PinnedIndexes::remove_own` answers without waiting for `pins` to be saved, unlike `add`. The new list is written beside the old one, so even a shorter one needs room.

**Fix.** A node answers only once it has saved its list, and says if it could not. The command then fails and says so. The pin is off all the same, and the node keeps trying to save.

**Test.** `test_a_confirmed_unpin_on_a_full_disk_outlasts_a_restart` in `tests/system/files/test_pins_and_their_status.py`.
