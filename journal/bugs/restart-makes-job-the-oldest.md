# Restart makes job the oldest

**Closed in 0.6.0.** What remained was the upgrade from 0.4.0, whose jobs are [no longer taken over](../decisions/upgrade-without-take-over.md). That test has gone.

**Partly fixed.** Found by the tester of the cluster's core. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** In a shortage, restarting a node's daemon makes its job the oldest of the cluster, and the job whose turn it was loses all its lent pages.

Two jobs are each too large for the one lender. The older has the lender, and the younger waits. The younger's daemon is restarted.

Jobs should take turns by age, and a restart should not change it. The control leaves the restart out.

**Cause,** from reading the code of 0.4.0: src/core/epochs/admission.cc:65 ranks a set by the epoch in which this daemon opened it, and a new daemon is at epoch 0.

**Fix.** The rank is kept in a record of its own, so no earlier record changes. Release 0.4.0 kept none, so its jobs still count as the oldest after the upgrade. So does a job that starts before its node has joined.

**Test.** `AJobThatIsTakenOverKeepsItsRank`. The reproducer was `cluster/restart-makes-job-the-oldest`.
For a job of 0.4.0, `test_a_job_keeps_its_place_in_the_queue_through_the_upgrade` is expected to fail in `make test-upgrade`.
