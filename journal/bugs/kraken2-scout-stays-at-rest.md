# Kraken2 scout stays at rest

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** If kraken2 starts while the cores are busy, its scout rests for the whole job, which then takes tens of times as long.

Round trips take 2.4 ms, as in the run of 1,224 daemons. Other programs share the job's core for its first 12 seconds, as daemons that restart would. The scout's first trials fail, and it rests. Afterwards the core is idle, but the job gets no scout and no lines, and takes one fault for each probe. That fits the 26 late jobs of journal/bugs/kraken2-hangs-in-rolling-restart.md.

A scout should rest only while it does not pay. In the control nothing else runs.

**Cause,** from reading the code of 0.4.0: src/ahead/payoff.cc:97 learns the time of a wait only from the scout's own fetches, so it stays near 150 us. Line 69 then takes a thread that waits 2.4 ms for each miss for one that hardly waits. A stall earns 0.1 us, and a new trial costs 12 ms or more.

**Fix.** A scout that rests now learns the length of a wait from the median of its job's faults. Its memory of waiting for a core was stale too, and with the failed trials it made the rest up to 24 times as long. So it forgets both once the machine has idle cores.

**Cost.** On a slow network or disk, a scout that never pays is tried more often than before, up to the 3% of its thread's waits that the manual states.

**Test.** `AScoutThatHadNoCoreIsSoonTriedAgainOnASlowNetwork` in `payoff_test.cc` failed before. The reproducer is `kraken2-scout-stays-at-rest`.
