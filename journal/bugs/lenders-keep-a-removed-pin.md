# Lenders keep a pin that was removed after a restart

`lenders-keep-a-removed-pin` broke the promise that an index which is not pinned gives way.

**How it showed.** The tester of the operator's tools removed a pinned file while the pinning node was stopped. After its start, `preload --unpin` said "removed 1 pin", but `status` went on showing all of the index as pinned.
By the code, that lasts for the pin's term of 15 minutes.

**Cause.** `Pins::set_own` tells the lenders only if its list has changed. A new daemon starts with an empty one, so it never takes back what the last one said.
By reading, an unpinning within 4 s of the start does the same for a file that still exists. The empty list is also sent only once, so a lender that misses it keeps the pin.

**Fix.** Each removal makes the node tell its list, and repeat it for a pin's term even if it is empty. That also mends `indexes/unpin-is-sent-only-once`, which the tester of indexes found.

**Test.** `test_lenders_hear_of_an_unpinning_after_a_restart` and `test_a_lender_that_misses_an_unpinning_hears_of_it_later`.
