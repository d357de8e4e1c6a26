# After an upgrade or a restore, TRIM fails on a full disk

This was `trim-fails-without-a-reserve`. 0.4.0 did not have it.

**How it showed.** The tester of the operator's tools wrote 40 MiB to a volume under 0.4.0, and upgraded. Other files left 300 or 800 KiB free on XFS. A TRIM of 20 MiB got ENOSPC, although the manual says that it still works. It succeeds on 0.4.0, and with 1.5 MiB free. A file that was restored by a sparse copy fails in the same way.

**Cause.** A volume takes its reserve only with its first change under this release, in whole segments of 1 MiB. `Log::admits` lets no erasure in without one, even if the disk has room for the few pages of its commit.

**Fix.** If a volume has no reserve and the disk refuses a segment, a TRIM of whole MiB reserves 128 KiB and the draft root's slot. Admitting it without any was rejected: it could be answered and then not saved.

**What remains.** With less than 136 KiB free, or for a smaller TRIM, the answer is still ENOSPC.

**Test.** `test_a_restored_volume_can_be_trimmed_on_a_full_disk` in `tests/system/volume/test_volumes_without_reserves.py`.
