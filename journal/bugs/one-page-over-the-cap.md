# A job held a page or two more than its cap

**How it showed.** The check of the promises found `peak_resident_bytes` 8 KiB above `limit_bytes` in 2 of 237 jobs.

**Cause.** A call that ends in the middle of an 8 KiB page cuts it in two, and each half was charged as a page at once, with room or without. No memory was taken, but the ledger was over.
Both jobs had forked, so the fork's charges were suspected. A backtrace at the moment of the peak showed an `mremap` instead.

**Fix.** If there is no room, the second half takes over the charge of the next page that leaves. A first try let it queue for a charge, and the simulator found that the first half could leave with both.

**Tests.** `APageThatIsCutInTwoTakesNoJobOverItsCap`. The simulator allowed a job four pages for this, and now allows none.

**Cost.** None.
