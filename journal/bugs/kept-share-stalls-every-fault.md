# A kept share of an index stalled every fault

Found by the tester of the cluster: `kept-share-stalls-every-fault`. With all nodes reading one index and none idle, each fault waited 100 ms.

**Cause.** A reader's share takes up to an eighth of its node. The resident set did not know of it, took it for victims in transit, and stopped evicting at a sixteenth.

**Fix.** `KeptRuns` counts the share as fixed pages. Jobs give way to it, as was meant.

**Test.** `ColdStart.TheResidentSetKnowsThatASharesPagesStay`.
