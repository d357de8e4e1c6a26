# Faults waited 100 to 200 ms for memory on a node that was cut off

Found by the review of 0.2.0.

Evicted pages keep their frames until a lender has taken them. A whole window goes to one lender, so two dozen were found silent one after
another, and meanwhile the node had no free frame.

If no push of a set has succeeded for 15 ms and somebody waits for memory, the set's waiting pages are now given up. They are on the disk
already. The cost is that they are read from there, unless a refill lends them first.

The first try gave up when a second lender was known to be silent. That left the 100 ms in the simulator: a push expires before its lender is judged.

`NobodyWaitsLongForTheFramesOfPagesWhoseLendersAreAllSilent` runs in simulated time, and fails without the fix.
