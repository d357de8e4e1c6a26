# Jobs of one epoch take no turns

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Jobs that start on one node within one epoch, as those of a job array do, never take turns in a shortage. All stay at the disk's speed.

Two jobs start together on one node. The lender has room for either, but not for both. Each keeps half of it for good.

One should get places for all its pages and run at full speed, and then the other. In the control they start two epochs apart.

**Cause,** from reading the code of 0.4.0: src/core/epochs/admission.cc:65 makes a rank of the epoch and the node alone, so both have the same, and line 120 admits all jobs of the last admitted rank.

**Fix.** Each rank that a node gives is higher than its last.

**Test.** `JobsOfOneEpochTakeTurns`. The reproducer was `cluster/jobs-of-one-epoch-take-no-turns`.
