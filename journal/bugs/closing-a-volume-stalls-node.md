# Closing a volume stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP13, fixed.** Deleting or closing a large volume held the loop: 69 ms at 256 GiB. A deletion freed the cached pages in slices, but the map in one turn. Closing freed both in one turn. See [second-review](../measurements/second-review.md), [bug-volume-tables-pass-limit](volume-tables-pass-limit.md).

**Fix.** Both now end the log at once, and free the pages, the map and the segments' names in slices. Keeping the log alive meanwhile was rejected, since a volume that is opened again would have two logs on one file. The owner's table of the volume's pages goes as a job's does.

**Test.** `VolumeTest.AClosedVolumeFreesItsMapInSlices` counts the work of each slice. The 256 GiB were not timed again.
