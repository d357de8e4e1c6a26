# Static program fails under swap

Found by reading the manual and journal of 0.4.0 against its promises.

**KE59, open.** A static program under kernel swap failed twice on Linux 6.12. One passed when run again.

**The likely cause is the test's 200 s.** In [a later run](../measurements/all-rounds-and-guests.md) on a crowded machine, `test_a_real_program` failed again for `static` and `static child`. Both messages that we kept say that the time was up. In the first, `busybox sort` was waiting for a page, and the daemon was at work.
With a longer limit, `static` passed in 268 s, with the right result. The messages of the first two failures were not kept, and it has not run on an idle machine.
