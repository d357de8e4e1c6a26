# On a full disk, a TRIM that began inside a page failed

Found by the review of 0.2.0.

The partial page was zeroed as an ordinary write, which is refused when the disk is nearly full. The rest of the request was then skipped, so no space came back.

Zeroing part of a page for TRIM, or for WRITE_ZEROES without `NO_HOLE`, may now use the reserve that volumes leave for erasing.

We thought that waiting for the cleaner would keep that within bounds. A tester of operations sent 5,600 TRIMs of 4 KiB, and filled the disk for good: each writes a page anew, and
segments that are mostly live are not cleaned. Stopping such zeroing at the last 16 MiB kept the disk usable, but small TRIMs failed there. Cleaning fuller segments would not do: in a large
volume each has one dead slot, and moving the other 127 changes more nodes than that.

Now, while the disk is too full for any write, each commit punches a hole for every slot that it has left. Zeroing waits for a commit after 64 slots, so it takes about 2 MiB for a moment and
nothing for good. The next commit waits for the holes, since it could free their segment for new data. That costs a commit for every 64 small TRIMs, on a full disk only.

A log cannot change a page without some room. So such zeroing still gets ENOSPC in the last 4 MiB, unless its request also erases a MiB of data among its first 8 MiB. It gets that far only if something else
fills the disk, or if the file system gives nothing back for a hole of 8 KiB.

`test_a_trim_that_covers_pages_in_part_works_on_a_full_disk` fails without the first fix. `test_a_small_trim_works_on_a_full_disk` and `test_trims_of_half_pages_leave_room_to_flush_and_to_trim_all` fail
without the holes. `SoDoPagesBesideSlotsThatAFullDiskTakesBack` cuts the power among them.
