# A drained node hosted the share of a reader that ended

Found by the tester of the cluster: `ended-reader-refills-drained-node`.

**Cause.** When its last reader has gone, a share becomes hosted pages. That did not ask whether the node lends.

**Fix.** A node that is drained drops the share. Other readers load those runs from disk again.

**Test.** `ColdStart.ADrainedNodeDoesNotHostTheShareOfAReaderThatEnds`.
