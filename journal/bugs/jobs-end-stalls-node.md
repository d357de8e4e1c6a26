# A large job's end stalled its node

Found by reading the manual and journal of 0.4.0 against its promises. See [daemons-cpu](../measurements/daemons-cpu.md).

**KP9, fixed** on the job's own node. Its end held up the daemon for 80 ms, and lenders for up to 92 ms.

**Cause.** We sampled the loop's stack in each long turn. A job of 5.8 GB on a node of 3 ended with one turn of 139 ms of processor time, all in `madvise` under `~Patches`.
The guess had been the heap's tables, but those were emptied in slices already. They hand their slots to `LateReleases`, and the job was destroyed without waiting for that. So all patches went at once, at 5 µs a frame.

**Fix.** A job lasts until its late releases and twins have gone. That slices its compressed copies too, and lenders hear of its pages a few at a time.

**Cost.** An ended job keeps its file on the disk for about a second more for each 8 GB that it had stored.

**Test.** `test_an_ended_jobs_patches_are_freed_in_many_turns`.

**The lenders' side.** Those turns were nearly all in `madvise` and `sendto`. By reading, pages are erased faster than their gaps are filled, so most of the memory went back to the kernel in one call at the end. A turn now returns 8 MiB at most, and the leases that end together share one slice. `Hosting.MemoryIsReturnedInSlices` shows the first. The night on 16 cores was not repeated. A lease's lapse and a mirror's end still list all their runs in one turn.
