# No write healed a short last page

**How it showed.** The tester of volumes found it, as `short-last-page-cannot-be-rewritten`. Writing the whole volume gave EIO.

**Cause.** Only 8,192 bytes counted as a whole page, so the damaged one was read first.

**Fix.** A write from the page's start to the volume's end is whole too.

**Test.** `test_a_damaged_last_page_that_is_short_is_healed_by_writing_it` fails without the fix.
