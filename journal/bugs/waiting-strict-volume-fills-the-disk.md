# A strict volume that waited for its witnesses filled the disk

**How it showed.** The tester of volumes found it, as `waiting-strict-volume-fills-the-disk`. On a nearly full disk, a cut of three seconds left the volume unable to save, and a restart lost its answered writes.

**Cause.** The cleaner copied every half-empty segment while no commit could free the old ones. The commit that would have freed them then found no space.

**Fix.** The volume now takes space only from [a reserve of its own](../decisions/volume-reserve.md). On a tight disk that does not grow while retired segments await a commit, so the cleaner waits.

**Test.** `test_cleaning_takes_little_of_a_tight_disk_while_a_commit_waits` fails without the fix.
