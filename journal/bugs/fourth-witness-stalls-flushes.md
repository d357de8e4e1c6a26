# A fifth node of 0.4.0 with a full disk stalls a strict volume's flushes for 10 s

This was `fourth-witness-stalls-flushes`.

**How it showed.** The tester of the fixes to volumes made a strict volume among four nodes, and started a fifth of 0.4.0 on a full disk. A write with FUA took 10 s. None took 0.2 s if the fifth had room or this release, or if all ran 0.4.0.

**Cause.** `Catalog::tend` recruits a fourth witness, and tries again each minute. A node of 0.4.0 answers the survey without writing, and is chosen. `Quorum::advance` completes no note before all who are joining have it.

**Fix.** Only the change of witnesses waits for those who join. The tester's mixed cluster then passed.

**Test.** `Quorum.HoldsUpNoFlushForANodeThatIsChosenAndDoesNotEnrol`.
