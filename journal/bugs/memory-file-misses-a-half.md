# `/proc/self/mem` gave EIO for an untouched half of a resident page

**How it showed.** A tester of the core wrote to read-only memory through that file, as patchers do. It failed for each 4 KiB that was untouched when paging began, if the other half of its page had been touched.

**Cause.** The kernel waits for no page there, so the hook asks the node to act as on a fault. The node counted the whole page as resident, and did nothing.

**Fix.** It first acts as on a fault for a missing page, which fills such a half with zeros and leaves any other as it is.

**Test.** `test_a_half_that_was_untouched_when_paging_began`, both of whose cases failed without the fix.

**Cost.** One more system call in the node for such a request.
