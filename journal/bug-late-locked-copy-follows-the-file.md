# A mapping that is made writable and locked shows later writes to its file

`late-locked-copy-follows-the-file` was found by the second tester of the heap's fixes. It breaks J1, and 0.4.0 has it too.

**How it shows.** A program maps a file privately for reading, makes that writable by `mprotect`, and calls `mlock`, before or after. Linux copies the locked pages.
In a job they show a later write to the file, with status 0. POSIX leaves that open, so few programs count on it.

**Cause.** [The fix for writable mappings](bug-locked-copy-follows-the-file.md) goes by `are_writable` (`src/agent/files/anchors.cc`), which only `mmap` sets.

**Test.** `test_a_mapping_that_is_made_writable_and_locked_is_a_copy` in `test_late_locks_and_low_limits.py`.
