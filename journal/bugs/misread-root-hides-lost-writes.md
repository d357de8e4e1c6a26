# A misread root hid lost writes

**How it showed.** The tester of volumes found it, as `misread-root-hides-lost-writes`. After a kill between the two roots and one failed read at the start, the first FLUSH confirmed a lost write.

**Cause.** The promise was checked against the root of the survey, not the one that was loaded.

**Fix.** [Answered writes now outlive their daemon](../decisions/unsaved-writes.md). Both the check and the choice of what to make again go by the loaded root.

**Test.** `test_a_root_that_is_misread_at_the_start_loses_no_write` fails without the fix.
