# Refused writes to many volumes take the jobs' share of the disk

This was `reserves-take-the-jobs-share`.

**How it showed.** The tester of the fixes to volumes filled a disk down to the jobs' share of 128 MiB, and then wrote a byte to each of 63 empty volumes. All got ENOSPC, yet only 1.5 MiB stayed free, and a job of 48 MiB had not ended after 12 s. Without those writes, or on 0.4.0, 127 MiB stay free and the job runs.

**Cause.** `Log::admit` marks the volume as written before the write is refused. `Log::advance` then allots its least reserve of 2 MiB, however little is free, and keeps it.

**Fix.** On a tight disk, an empty volume refuses a write before it takes a reserve, and needs none for an erasure.

**Test.** `test_refused_writes_leave_jobs_their_share_of_the_disk` in `tests/system/volume/test_volume_upkeep.py`.
