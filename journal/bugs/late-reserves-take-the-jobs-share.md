# After an upgrade or a restore, refused writes take the jobs' share of the disk

This was `late-reserves-take-the-jobs-share`. 0.4.0 did not have it.

**How it showed.** The tester of the operator's tools wrote a page to each of 63 volumes under 0.4.0, filled the disk down to the jobs' share of 128 MiB, and upgraded. One write to a hole of each got ENOSPC, and nothing stayed free. Without the upgrade, 127 MiB do. Files that were restored by a sparse copy do the same.

**Cause.** [The earlier fix](reserves-take-the-jobs-share.md) covers only empty volumes. One that has data but no reserve still takes 2 MiB in `Log::advance`, however little is free.

**Fix.** A write for which the disk has no room is refused before it takes a reserve, unless the file already takes that much beyond its live data.

**What remains.** A TRIM of such a volume still takes its 2 MiB.

**Test.** `test_refused_writes_to_restored_volumes_leave_jobs_their_share` in `tests/system/volume/test_volumes_without_reserves.py`.
