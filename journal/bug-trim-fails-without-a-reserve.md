# After an upgrade or a restore, TRIM fails on a full disk

`trim-fails-without-a-reserve` is open. 0.4.0 does not have it.

**How it showed.** The tester of the operator's tools wrote 40 MiB to a volume under 0.4.0, and upgraded. Other files left 300 or 800 KiB free on XFS. A TRIM of 20 MiB got ENOSPC, although the manual says that it still works. It succeeds on 0.4.0, and with 1.5 MiB free. A file that was restored by a sparse copy fails in the same way.

**Cause.** A volume takes its reserve only with its first change under this release, in whole segments of 1 MiB. `Log::admits` lets no erasure in without one, even if the disk has room for the few pages of its commit.

**Test.** `test_a_restored_volume_can_be_trimmed_on_a_full_disk` in `tests/system/test_volumes_without_reserves.py`.
