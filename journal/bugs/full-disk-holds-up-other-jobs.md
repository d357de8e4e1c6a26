# Full disk holds up other jobs

Found by reading the manual and journal of 0.4.0 against its promises.

**KH8, fixed in part.** While one job waited on a full disk, the node's other paged jobs waited too, for up to 5 minutes. The job went on evicting, and its unwritten victims took all of the memory.

Once such victims have a quarter of the node, the jobs that have at least the average number are parked until they can write. Parking every job whose write has failed would stop readers, which have a few dirty pages too.
The cost is that a parked job gets no page meanwhile. Several jobs that all go on writing can still fill the node between them.

The test is `test_a_job_that_waits_for_a_full_disk_holds_up_no_reader`. See [written-heaps](../decisions/written-heaps.md).

**Open.** Six writers that are parked keep their heaps, and leave a reader nothing. A fix must set room aside for readers before the disk is full.
`test_many_jobs_that_wait_for_a_full_disk_hold_up_no_reader` is expected to fail, and passes with room on the disk.

That first test read a file without a seal, which is [no longer paged](../decisions/only-indexes-are-paged.md). The reader of a sealed index is held up by one writer too, as it was in 0.5.0, so that test is now expected to fail as well.
