# A mapping that is made writable and locked shows later writes to its file

`late-locked-copy-follows-the-file` was found by the second tester of the heap's fixes. It breaks J1, and 0.4.0 has it too.

**How it shows.** A program maps a file privately for reading, makes that writable by `mprotect`, and calls `mlock`, before or after. Linux copies the locked pages.
In a job they show a later write to the file, with status 0. POSIX leaves that open, so few programs count on it.

**Cause.** [The fix for writable mappings](locked-copy-follows-the-file.md) goes by `are_writable` (`src/agent/files/anchors.cc`), which only `mmap` set.
And the kernel copies nothing at `mprotect`, since it is only told to lock on fault.

**Fix.** `mprotect` marks the anchors of private mappings too, and copies the pages that are locked by then. The mark is for a whole mapping, so `mlock` finds the writable parts by halving.

**Cost.** Up to three system calls for each locked page of such a mapping.

**What is left.** By reading: once a process has locked a file in full, `mprotect` also copies pages that it has locked only on fault. Until then it copies none that `MAP_LOCKED` has locked.

**Tests.** `test_a_mapping_that_is_made_writable_and_locked_is_a_copy` and `test_only_pages_that_are_both_locked_and_writable_are_copies` in `test_late_locks_and_low_limits.py`.
