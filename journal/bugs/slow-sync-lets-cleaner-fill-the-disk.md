# One slow sync let the cleaner fill the disk

**How it showed.** The tester of volumes found it, as `slow-sync-lets-cleaner-fill-the-disk`. An ordinary volume never saved again after one sync of a second.

**Cause.** That of [the strict volume](waiting-strict-volume-fills-the-disk.md).

**Fix.** The volume now takes space only from [a reserve of its own](../decisions/volume-reserve.md). With the reproducer, free space now goes from 72 to 70 MiB.

The test holds the commit up by a cut, which needs no tracer. The log does not tell the two waits apart.

**Test.** `test_cleaning_takes_little_of_a_tight_disk_while_a_commit_waits` fails without the fix.
