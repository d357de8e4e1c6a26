# Overlapping forks could deadlock

Found by the review of 0.2.0.

Seed 811582 of the paging simulator stalled in `fork`, and then crashed as it cleaned up.

A child that is larger than the room that was made for it holds its parent's fork until the rest is charged. That gate holds the parent's other
forks too, and no child gets an agent before its fork has returned. Here three children had 250 of the node's 254 pages and owed 22 more, and their parent had
none left. Nobody who could evict had anything to evict.

A child that is parked and has got no room for a second now lets the fork go. It then gets its agent, which evicts, and its program still waits
until all is charged. Meanwhile the parent may write, and so copy, as many pages as are still owed.
`ForkRoomTest.AForkIsNotHeldForRoomThatOnlyItsChildCanMake` fails without the fix.

The crash was the simulator's own: a hold of the gate outlived its process.
