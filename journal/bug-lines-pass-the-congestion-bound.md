# Lines pass the congestion bound

Found by reading the manual and journal of 0.4.0 against its promises.

**KP66, open.** Lines pass the congestion bound, and `max_gbps` does not cap what a lender serves. Their losses do not shrink the bound. It has no test yet. See [a-shared-network](a-shared-network.md).
