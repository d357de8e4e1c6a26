# A backup that was accepted under another name passed for the newest copy

**How it showed.** The tester of volumes found it, as `accepted-backup-passes-for-newest`. A backup was checked as `check`, and later put in the volume's place. It was served as `ok`, and the newest file was refused afterwards.

**Cause.** Any higher generation passed for a descendant, whichever name or node it had begun for.

**Fix.** The root records that name and address. Elsewhere it follows no other generation, unless the node's own note has it, as after a change of address. Such a file that is refused leaves no evidence against the volume's own.

**Cost.** The root has new fields, which 0.4.0 ignores and zeroes. A generation that 0.4.0 began has no origin, so a backup that was accepted under 0.4.0 still passes. Going by the note alone was rejected: it may lag after a power loss.

**Test.** `test_a_backup_that_was_accepted_under_another_name_is_still_an_old_copy` fails without the fix.
