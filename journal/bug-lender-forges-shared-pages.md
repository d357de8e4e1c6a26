# Lender forges shared pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KS2, open.** Any lender's root, or a stolen cluster key, can read and forge a shared index's pages on all nodes. All nodes can derive that key. Try checking fetched pages against the seal. It has no test yet.
