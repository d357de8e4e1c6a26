# A full store that fails a volume's writes raises no alert

This was `full-store-raises-no-alert`.

**How it showed.** The tester of the operator's tools filled a store under a running Prometheus. Each write to the node's volume failed with ENOSPC, but `PagelendDiskErrors` did not fire, and `status` named no trouble. The manual gives that alert for a store that is full or failing. It fired for a store that gave EIO. `doctor` on that node warns.

**Cause.** The alert counts failed disk requests. A volume refuses writes by the disk's free space, so no request fails.

**Fix.** A write that is refused on a store with under 128 MiB free counts among the disk's errors. One that meets only a limit of tables or of a user's share does not.

**Test.** `test_a_store_that_is_too_full_for_a_volume_counts_for_the_alert` in `tests/system/volume/test_untold_volume_troubles.py`.
