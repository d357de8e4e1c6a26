# A quick disk passed for the page cache

**Found** by the fixer of reads, when a test's reader got nothing from its node by chance. It breaks I1, and 0.4.0 has it too.

**Cause.** A read with `RWF_NOWAIT` starts the disk, and succeeds if that has answered before the call returns. On a busy machine, all 16 probes of an uncached file succeeded in 5 of at most 400 tries.

**Fix.** A probe counts only if the thread's count of blocks read has not moved.

**Cost.** Up to 17 system calls for each opening.

**Test.** `test_no_file_is_taken_for_cached_because_its_disk_is_quick`. Without the fix it fails only by chance.
