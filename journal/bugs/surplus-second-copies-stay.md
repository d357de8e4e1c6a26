# Surplus second copies stay

Found by reading the manual and journal of 0.4.0 against its promises.

**KP57, fixed.** Surplus second copies stayed after a lender's partition. The lender ends its mirrors and forgets pages while they cannot hear it. A mirror now asks a silent lender, which repeats the end, and both compare their counts: see [comparing-copies](../decisions/comparing-copies.md). The test is `LostNews.ALenderThatWasCutOffLeavesNoSurplus`.
