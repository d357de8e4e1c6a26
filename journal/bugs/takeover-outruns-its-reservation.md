# A takeover charged more than it had reserved

The fixer of heaps found `takeover-outruns-its-reservation` while looking for the untraced excesses KP27 and KP29.

**How it showed.** A trap logged each charge beyond a job's limit. It fired in one of 329 runs of `test_a_pool_that_writes_what_it_shares_stays_within_the_node` on four crowded cores, for 17 pages.

**Cause.** When the pager takes a process over, each page that it finds is paid from the reservation. Once that was used up, the rest were charged without room.
A reservation counts bytes, and leaves out the first MiB. The pager charges 8 KB even for a mapping of 4.

**Fix.** From then on the takeover makes room first, as it does for pages that a fork has shared.

**Cost.** Such a takeover waits for evictions.

**Test.** `test_a_takeover_makes_room_for_what_its_reservation_lacks`. On 0.4.0 its job has 72 MiB of 64.

**What is not known.** The same path may explain the 2.4 MB in the round `ordinary` (KP27), but nothing shows that: the trap never fired in 107 plays of that round on a busy machine.
We had suspected the memory of runners that are ending, but those jobs had under 6 MB outside the pager, of the 8 MiB that are free. The excess just after a `fork` (KP29) was not reproduced either.
