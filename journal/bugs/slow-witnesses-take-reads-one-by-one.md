# With slow witnesses, each read of a strict volume waits for a round of its own

This was `slow-witnesses-take-reads-one-by-one`.

**How it showed.** The tester of the fixes to volumes delayed the witnesses by 600 ms. Of 128 reads that were sent together, the last had no answer after 30 s. Reads of 0.4.0 ask nobody.

**Cause.** A round that takes over half a second gives no lease, and `Session::may_read` uses it for one request alone.

**Fix.** A round counts for all requests that the node had received from that connection when it asked. Each of them was sent before the round began, so it may not miss any earlier save.

**Test.** `test_reads_that_came_together_share_an_answer_of_slow_witnesses` in `tests/system/volume/test_volume_leases_and_shares.py`.
