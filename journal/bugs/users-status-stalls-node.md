# Users status stalls node

Found by reading the manual and journal of 0.4.0 against its promises.

**KP14, fixed.** An ordinary user's `status` took 48 ms of the loop at 800 nodes, since one turn copied, filtered and wrote all statuses. See [site-operations](../decisions/site-operations.md).

**Fix.** The answer is written and sent in slices of 64 KiB, with a pause as long as each. So it takes up to twice as long. A worker would have cost each node a thread.

**Test.** `SurveyCallers.NoTurnWritesTheWholeAnswerOfALargeCluster` fails with one slice for all.
