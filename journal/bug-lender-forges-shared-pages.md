# Lender forges shared pages

Found by reading the manual and journal of 0.4.0 against its promises.

**KS2, open.** Any lender's root, or a stolen cluster key, can read and forge a shared index's pages on all nodes. All nodes can derive that key. Try checking fetched pages against the seal. It has no test yet.

**What a fix can reach,** from reading the code. None of it has been built.

- Reading cannot be prevented while nodes have no secret but the cluster's key: whatever a reader derives from that and a fingerprint, a lender's root derives too.
- An index without a seal has no digests. Only its file can vouch for a page, and reading that defeats the cache.
- A seal has one digest for each page, so a line cannot be checked against it. Lines would have to go, or seals would need a new format.
- Whole pages of a sealed index can be checked. `Seal::check_bytes` blocks on the seal's file, which may be on a server, so it cannot run in `PageCipher::decrypt`, which the loop calls.
  It needs a step between a fetch's answer and its waiters, within the fault's deadline. A page of a shifted set spans two of the seal's, and needs its neighbours too. This is the fix that is left to try.
