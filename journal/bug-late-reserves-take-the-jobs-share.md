# After an upgrade or a restore, refused writes take the jobs' share of the disk

`late-reserves-take-the-jobs-share` is open. 0.4.0 does not have it.

**How it showed.** The tester of the operator's tools wrote a page to each of 63 volumes under 0.4.0, filled the disk down to the jobs' share of 128 MiB, and upgraded. One write to a hole of each got ENOSPC, and nothing stayed free. Without the upgrade, 127 MiB do. Files that were restored by a sparse copy do the same.

**Cause.** [The earlier fix](bug-reserves-take-the-jobs-share.md) covers only empty volumes. One that has data but no reserve still takes 2 MiB in `Log::advance`, however little is free.

**Test.** `test_refused_writes_to_restored_volumes_leave_jobs_their_share` in `tests/system/test_volumes_without_reserves.py`.
