# Lines pass the congestion bound

Found by reading the manual and journal of 0.4.0 against its promises.

**KP66, open.** Lines pass the congestion bound, and `max_gbps` does not cap what a lender serves. Their losses do not shrink the bound. Expected to fail: `test_a_lender_serves_no_more_than_its_max_gbps`, for the lender. See [a-shared-network](../decisions/a-shared-network.md).
