# A landed page lost its buffer before its waiters had had it

Found by reading [the new page path](../decisions/pages-land-on-workers.md), before any release. It needs workers, which a crowded machine does not call.

**Cause.** `Fetches::deliver` cancels the page's request, in case the disk has answered first. Cancelling an ended request was documented to do nothing, but it also made the landing forget the ticket.
So the waiters read from a free buffer. One waiter hid that, since the installer took the same buffer up again. But a parent and its child can wait for one base page. If the first has a patch, its rebuilt copy
goes to the lowest free buffer, which may be that one, and the second then gets the first's bytes.

**Fix.** Only a request that has not ended is forgotten when it is cancelled. `PageBuffers::hold` now checks that a buffer which it takes up still has a holder, which would have shown this on the first landed page.

**Test.** `LandedFetch.APageKeepsItsBufferUntilEveryWaiterHasHadIt`.
