# A pool that moved or emptied what it shared went over the limit

**How it showed.** `test_a_pool_that_writes_what_it_shares_stays_within_the_node` had an excess of up to 43 MB, in 10 of 24 runs on four crowded cores. 0.2.0 does the same.

**Cause.** A trap in the ledger found two.

- A worker's `mremap` or `MADV_DONTNEED` ended its sharing of 48 MiB with its relatives. The node heard of that afterwards, had no room for a copy, and began a takeover. Meanwhile the
  memory was on no account, and nothing held up the worker's writes.
- A takeover that had waited 20 ms for room adopted 2 MB without. That is meant for a node full of reservations, but slow evictions were enough.

**Fix.** In a process that has forked, those two hooks first have the node reserve the shared blocks in a range of 2 MiB or more. Without room the call waits for the takeover. That waits a second before it forces anything.

**Test.** The same one, which is a race. Its workers now wait for each other. In one of 32 runs on crowded cores the pool was never seen with the half of the node that the test demands, perhaps because they ran in turn.

**Cost.** One round trip for each such call, while the process fits. A takeover on a node that really has nothing to evict pauses for a second.

**What is left.** A raw call still ends the sharing first.

**KP30, open.** A worker's raw `mremap` or discard unshares a forked heap before there is room. Only hooks reserve first. Expected to fail: `test_a_pool_that_discards_its_heap_by_raw_calls`.
