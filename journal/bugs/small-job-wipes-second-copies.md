# Small job wipes second copies

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A small job that ends on a nearly empty node makes it throw away all second copies that it keeps for other lenders.

Here a job of 40 MiB runs once on nodes of 1 GiB. On a node of 64 GB, 16 MiB are enough. The node takes no second copies for three epochs, and all must then be sent again. A lender that dies meanwhile costs its owners a disk read for each page.

Second copies should go only when a job or a hosted page needs their memory, and hide a death while memory is spare. The control runs no small job.

**Cause,** from reading the code of 0.4.0: src/core/epochs/forecast.cc:66 expects a job as large as the node after any has ended, so the offer closes, and src/core/lender/lender.cc:56 then leaves second copies no memory at all.

**Fix.** A forecast now only stops new second copies. Those that are there stay, unless the node is drained or limited, or a job takes or has announced their memory. A job that grows must then drop them as it goes. That was not enough: a lender also ended a closed mirror that had less than its fair part. It now does so only while pages wait for a copy.

**Test.** `AMirrorThatOnlyExpectsAJobKeepsItsReplicas`. The reproducer was `cluster/small-job-wipes-second-copies`.
