# Runners code is uncharged

Found by reading the manual and journal of 0.4.0 against its promises.

**KP24, fixed.** Runners' code was uncharged, and put a node of 64 MB 6% to 16% over. 5c6bc86d had taken it out of the job's charge.
Each report of a scout now has the size of its code, and its seat is charged for the largest, up to the 2 MiB that fit. Jobs have that much less.
[Sharing the code among runners](../decisions/cheaper-scouts.md) would only have made the excess smaller. `ARunnersCodeIsChargedAtItsLargest` tests the seat's charge.

It made `test_job_node_and_scouts_stay_within_the_limit` fail in 2 of 7 runs on a busy machine. Its readings were 2,125 to 2,390 KiB over the node's memory, where it allows 2,355.
Each of its two scouts has about 830 KiB of its own. Another 256 KiB of that are now charged. The first guess was the daemon's new threads, but the build before them had the same readings.
