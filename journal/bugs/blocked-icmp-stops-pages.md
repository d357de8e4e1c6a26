# Blocked icmp stops pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP67, open.** Where ICMP is blocked, pages no longer cross a smaller MTU. Shared pages stay on far lenders. Probing sizes was not built. Expected to fail: `test_pages_pass_a_router_that_keeps_its_smaller_mtu_to_itself`, for the MTU. See [a-shared-network](../decisions/a-shared-network.md), [racks](../decisions/racks.md).
