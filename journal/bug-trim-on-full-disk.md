# On a full disk, a TRIM that began inside a page failed

Found by the review of 0.2.0.

The partial page was zeroed as an ordinary write, which is refused when the disk is nearly full. The rest of the request was then skipped, so no space came back.

Zeroing part of a page for TRIM, or for WRITE_ZEROES without `NO_HOLE`, may now use the reserve that volumes leave for erasing.

We thought that waiting for the cleaner would keep that within bounds. A tester of operations sent 5,600 TRIMs of 4 KiB, and filled the disk for good: each writes a page anew, and
segments that are mostly live are not cleaned. Such zeroing now stops with ENOSPC at the last 16 MiB, unless its request also erases a MiB of data among its first 8 MiB
(`test_trims_of_half_pages_leave_room_to_flush_and_to_trim_all`). So small TRIMs can still fail on a full disk.
`test_a_small_trim_works_on_a_full_disk` shows that, and is expected to fail.

`test_a_trim_that_covers_pages_in_part_works_on_a_full_disk` fails without the fix.
