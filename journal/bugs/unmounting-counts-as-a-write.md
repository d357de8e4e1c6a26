# An earlier unmounting counts as a write

**Fixed.** Found by the tester of [the fix for half-written files](half-written-file-after-a-restart.md), which has caused it.

**How it shows.** A job reads an unsealed local index, and its disk is later unmounted and mounted again. Another job reads it, the daemon restarts, and the file gets a new mode. That job is ended: the file "has changed".

**Cause.** Unmounting ends an inotify watch, as a write does. `WriteMarks` kept the version's first mark, with its dead watch, and dropped the new one.

**Fix.** A new watch replaces the mark, if the file still has that version once the watch is there.

**Test.** `test_and_an_earlier_unmounting_is_no_write`.
