# Full disk holds up other jobs

Found by reading the manual and journal of 0.4.0 against its promises.

**KH8, open.** While one job waits on a full disk, the node's other paged jobs wait too, for up to 5 minutes. Its unwritten victims keep their frames. Expected to fail: `test_a_job_that_waits_for_a_full_disk_holds_up_no_reader`. See [written-heaps](written-heaps.md).
