# Jobs end stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP9, open.** A large job's end holds up the daemon for 80 ms, and lenders for up to 92 ms. Probably a heap freed in one turn. Slices are untried. It has no test yet. See [daemons-cpu](daemons-cpu.md).

**The lenders' side.** Those turns were nearly all in `madvise` and `sendto`. By reading, pages are erased faster than their gaps are filled, so most of the memory went back to the kernel in one call at the end. A turn now returns 8 MiB at most, and the leases that end together share one slice. `Hosting.MemoryIsReturnedInSlices` shows the first. The night on 16 cores was not repeated. A lease's lapse and a mirror's end still list all their runs in one turn.
