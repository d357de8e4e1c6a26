# Users status stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP14, open.** An ordinary user's `status` takes 48 ms of the loop at 800 nodes. Try a worker. It has no test yet. See [site-operations](site-operations.md).
