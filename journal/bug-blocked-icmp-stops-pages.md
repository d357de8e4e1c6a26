# Blocked icmp stops pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP67, open.** Where ICMP is blocked, pages no longer cross a smaller MTU. Shared pages stay on far lenders. Probing sizes was not built. It has no test yet. See [a-shared-network](a-shared-network.md), [racks](racks.md).
