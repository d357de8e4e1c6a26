# Preload gives up behind a slower link

`preload-gives-up-behind-a-slower-link` was found by the tester of the promises. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Where the disk is quicker than the link, `preload` often stops after 3 s, and says falsely that the other nodes have no room.

No node fails, and nothing else runs. An index of 700 MiB is preloaded from an NVMe disk over a link of 1 Gb/s, into 1,280 MiB of free memory. It exits with 1: "the other nodes have room for only 321.5 MiB". Real nodes with `max_gbps = 0.1` did the same with 96 MiB. It should return when all is in memory. Any load can meet this that takes over four epochs, and whose disk outruns its link, as 2 GB/s do 10 Gb/s.

**Cause,** from reading the code of 0.4.0: pages wait for the link in order of their index, and src/core/owner/push_queue.cc:38 goes on from the last one that it sent. A run whose read ends after a later one's lies behind that cursor, and is passed over for as long as further runs keep coming. The preload advances only over runs in order (src/core/directory/preload.cc:37), so line 45 takes that one run for a stall, although the link is busy all the while.

**Fix.** A shared set sends the run that has waited longest. Sending the lowest index would starve one of two readers.

**Test.** `Unused.APreloadOutlastsALinkThatIsSlowerThanItsDisk`.
