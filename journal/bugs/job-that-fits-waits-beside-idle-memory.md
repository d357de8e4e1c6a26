# Job that fits waits beside idle memory

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that would fit in the idle memory is kept on its disk, because an older one that does not fit is waiting. The memory stays empty.

A first job runs well with a few lent pages. A second is over twice as large as the idle memory, so it rightly waits and lends nothing. A third fits, and runs well until two lenders pause for 2 s. That starves it for a moment, so it must give up all its lent pages and wait too. It then stays starved for as long as the first job runs, and nobody uses the lenders.

Evictions should go to disk only when no memory is idle, and the plan should admit as many jobs as fit. In the control the second job is small.

**Cause,** from reading the code of 0.4.0: src/core/epochs/admission.cc:56 ends the admission at the first job that does not fit, even when it gives that job nothing. Need::exempt does not help, since src/core/epochs/needs.cc:62 skips needs that the free memory covers.

**Fix.** A need that the free memory covers, together with all that are as pressing, is exempt from waiting. Passing over the older job was not possible: a plan admits by one last rank, which nodes of 0.4.0 must understand. In a shortage jobs still take turns.

**Test.** `ExemptsTheNeedsThatItCovers`. The reproducer was `cluster/job-that-fits-waits-beside-idle-memory`.
