# Lend false still sends pages

**Fixed.** Found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A node that is restarted with `lend = false` goes on sending its jobs' pages to other nodes.

It has a job at the restart. For as long as that job runs, its newly written pages go to the earlier lenders.

With `lend = false` the node "neither hosts pages nor sends any" (docs/site.md).

**Cause,** from reading the code of 0.4.0: the setting only keeps plans and offers from the budget (src/core/epochs/epochs.cc:21 and 50). The take-over renews the old leases, and each lender's answer opens an account with room for it (Budget::heard, src/core/epochs/budget.cc:243), from which pushes are then paid.

**Fix.** Without `lend`, the budget opens no account. Copies from before the restart are still fetched.

With CONTROL=1 the job starts after the restart.

**Test.** `GetsNoCreditFromALendersAnswer`. The reproducer was `site/lend-false-still-sends-pages`.
