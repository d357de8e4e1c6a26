# Rewrite gets enospc

Found by reading the manual and journal of 0.4.0 against its promises.

**KE65, open.** A rewrite of allocated data can get ENOSPC, which NBD forbids. A log can only make it rare. Expected to fail: `test_allocated_data_is_rewritten_on_a_full_disk`. See [second-review](../measurements/second-review.md).
