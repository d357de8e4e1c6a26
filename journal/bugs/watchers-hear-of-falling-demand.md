# Memory's watchers were called while guests were giving way

**How it showed.** The fixer of the epochs changed how nodes meet, and the simulator's seed 412 then found a node above its cap on hosted pages.

**Cause.** The lender was in the middle of dropping pages for that cap. Dropping a shared run also freed a run that the node kept, and `ResidentSet::add_fixed` told the watchers that demand had grown, although it had fallen. The checker is one of them. The first guess, that mirrors which take over runs pass the cap, was wrong.

**Fix.** A fall is not told.

**Test.** `Trials.KeepEveryPromiseAndReachEveryRareBranch` failed without it, at that seed.
