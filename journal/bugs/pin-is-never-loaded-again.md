# A pin was never loaded again after one bad read

**How it showed.** Found by the tester of indexes, as `indexes/pin-is-never-loaded-again`. A lender died while the pinning node's disk gave wrong bits. Long after, its part was still missing.

**Cause.** An open index loads nothing more after one mismatch, and the pin kept it open.

**Fix.** After such a failure the pin closes its file and opens it anew. Lenders keep the pin meanwhile. While a job of the pinning user has the same index open, the load waits for that job's end.

**Test.** `test_a_pin_is_loaded_again_after_a_bad_read`.
