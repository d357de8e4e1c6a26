# Far lenders pass pages to each other

**Fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** Lenders that are equally far away pass a job's pages to each other without end: four to twenty times as many as the job fetches.

The one near lender is full, and five others are 1.5 ms away. The job has about 50 faults a second. The owner asks each lender that it finds far to pass its pages on to "nearer" ones, and takes every lender that it has not timed in the last moment for such a one.

Pages should move only to nearer lenders, and a far one should count as far for a minute. In the control no lender is far.

**Cause,** from reading the code of 0.4.0: src/core/owner/distances.cc:31 forgets all far lenders after 50 ms without an answer, line 24 forgets one that was the only one timed, and line 33 takes all that are not listed for near. Budget::draw_among ignores Account::far.

**Fix.** Pages move only to lenders whose last round trip is known, and is under half of the far ones'.

**Test.** `EquallyFarLendersPassNoPagesToEachOther`. The reproducer was `cluster/far-lenders-pass-pages-to-each-other`.
