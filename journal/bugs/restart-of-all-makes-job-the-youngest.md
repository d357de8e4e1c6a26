# Restart of all makes job the youngest

**Fixed.** Found by the tester of the fixes to the cluster's core. It came with the fix of [restart-makes-job-the-oldest](restart-makes-job-the-oldest.md), so no release has it.

**How it showed.** After all daemons had restarted at once, a job that they took over waited for every job that began later on another node.
Two jobs of 54 MiB shared one lender of 32 MiB. The older had 0 MiB there and the younger 23. Before that fix it was the other way round.

**Cause.** A rank is the number of an epoch, and a cluster of new daemons counts from 1. So a kept rank lies as far in the future as the cluster was old. So do those of the node's later jobs, since each is higher than the last.

**Fix.** A node reports the epoch of its youngest kept rank as one that it has heard of, so the next round's number is higher. No message changes.
A job that starts before that round, or before that node is back, still counts as the older.

**Test.** `test_later_jobs_are_younger_even_if_all_daemons_have_restarted`.
