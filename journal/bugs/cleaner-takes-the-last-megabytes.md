# One page's TRIM took the last of the disk

**How it showed.** The tester of volumes found it, as `cleaner-takes-the-last-megabytes`. With 20 MiB free, the cleaner filled the rest, and then no TRIM or FLUSH worked. KE64 is the same end on a disk that something else has filled.

**Cause.** The cleaner never asked for space, and after a failed write it no longer discarded either. A log must write before it can free.

**Fix.** The volume now takes space only from [a reserve of its own](../decisions/volume-reserve.md). It stays in the file across restarts. Discarding goes on while writes fail.

**What remains.** A volume of 0.4.0 has no reserve before its first change, and needs 1 MiB free for that. On a file system that copies on write, allotting promises nothing.

**Test.** `test_trims_work_on_a_disk_that_something_else_has_filled` fails without the fix.
