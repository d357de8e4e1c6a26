# Job stalls as it outgrows

Found by reading the manual and journal of 0.4.0 against its promises.

**KP10, open.** A job stands still for 710 ms as it outgrows 16 GiB. That grows with the node. `Grant::intercept_touch` waits for all adoption. Serve untouched blocks at once. It has no test yet. See [at-size](at-size.md).
