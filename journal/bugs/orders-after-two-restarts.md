# A settled order outlived two daemons

A daemon that takes a job over settles the last batch of evictions again. It skips the order for a clean page that had been put back, since that page
is dirty by now. But the order stayed in the agent's memory until the batch ended, while nothing kept its page as it was. If the program unmapped
half of the page and that daemon died too, the third found an order that matched no page, and ended the job. If other pages had been moved there
it would have applied the order to them. The review of 0.2.0 found this by reading.

A skipped order is now cancelled in the agent's memory too. `SettledOrderTest.IsNotFoundAgainAfterItsPageHasBeenCut` fails without that. It costs nothing.
