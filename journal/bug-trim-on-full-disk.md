# On a full disk, a TRIM that began inside a page failed

Found by the review of 0.2.0.

The partial page was zeroed as an ordinary write, which is refused when the disk is nearly full. The rest of the request was then skipped, so no space came back.

Zeroing part of a page for TRIM, or for WRITE_ZEROES without `NO_HOLE`, may now use the reserve that volumes leave for erasing. It still waits
for the cleaner as a write does, so repeating it cannot use the reserve up.

`test_a_trim_that_covers_pages_in_part_works_on_a_full_disk` fails without the fix.
