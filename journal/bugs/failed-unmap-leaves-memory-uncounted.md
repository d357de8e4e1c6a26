# Failed unmap leaves memory uncounted

Found by reading the manual and journal of 0.4.0 against its promises.

**KP22, open.** A failed raw `munmap` leaves memory uncounted. The first four paging seeds that showed it no longer play as they did. Seeds 9001675 and 9001938 show it again, as an "unmarked half".

**Cause,** traced in both. A raw `mremap` has just moved the memory there, and the kernel then tells of an unmap that it gives up. That the range is still watched proves nothing, since the unmap might be older than the move.
None of its bytes are with the node, so `FailedUnmaps::judge` lets the area go rather than end the job. The pages stay right, and are no longer counted or evicted.

**Test.** `test_a_failed_unmap_leaves_no_memory_uncounted` replays both. A change to the pager gives a seed another story, so it may pass with the bug still there.

**Not every "unmarked half" is this bug.** In seed 1404 the node filled the doorbell for an earlier fault, just after the agent had emptied it. The real agent then rings again. The simulator's went on with its call unheard, so a grown mapping got no area. It now rings again too.
