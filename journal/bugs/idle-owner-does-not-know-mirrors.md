# Idle owner does not know mirrors

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A lender's death costs a job a disk read for each of its pages, although all have second copies, if the job was not fetching just then.

A job fills its heap and computes for a few seconds without a fault. A lender names its mirrors only in answer to a fetch or a push, and it has none until half a second after its first page. So the owner never hears of them. It also forgets those that it knows after one to two minutes without traffic (QUIET=125 shows that), and does not hear when they change.

Second copies should hide the death, with no disk read. In the control the job reads its heap once before the death.

**Cause,** from reading the code of 0.4.0: src/core/lender/lender.cc:184 and :234 are the only callers of Replicator::tell, and src/core/replicas/known_mirrors.cc:12 forgets lenders that still hold pages.

**Fix.** A lender names its mirrors when a lease is renewed too. That costs at most one message a second for each owner.

**Test.** `AnOwnerThatHasLongBeenIdleKnowsTheMirrors`. The reproducer was `cluster/idle-owner-does-not-know-mirrors`.
