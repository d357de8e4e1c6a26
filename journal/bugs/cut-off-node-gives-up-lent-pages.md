# Cut off node gives up lent pages

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A node with two jobs that is cut off for some seconds throws away all lent pages of the younger one, though the lenders have room.

The cut-off node makes plans of its own. In them no memory is free, and both jobs are starved. So the younger must wait for its turn, and forgets where its pages are. When the link is back it tells the lenders to free them, and reads them from its disk.

An owner's silence should free none of its pages, and it should use them again within a second. In the control the older job rests.

**Cause,** from reading the code of 0.4.0: src/core/epochs/planning.cc:30 admits jobs by a plan that has lost sight of their lenders, and src/core/owner/owned_set.cc:121 then releases every copy, also on lenders that are out of reach and so can take nobody else's pages.

**Fix.** A waiting set gives up only its copies on members that answer, and only under a plan of more than one node. The first fix still gave up all if a cut left it some of its lenders.

**Test.** `AWaitingJobKeepsLentPagesThatAreOutOfReach`. The reproducer was `cluster/cut-off-node-gives-up-lent-pages`.
