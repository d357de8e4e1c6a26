# Upgrade ends old jobs

**Closed in 0.6.0.** [The upgrade refuses](../decisions/upgrade-without-take-over.md) while an earlier release runs, and a daemon leaves another release's jobs to their own. `test_a_daemon_leaves_the_jobs_of_another_release_to_their_own` and `make test-upgrade` hold that, in place of the test below.

Found by reading the manual and journal of 0.4.0 against its promises.

**KE13, open.** The upgrade to 0.4.0 ends running jobs of 0.3.0 and 0.2.0. The code for older agents was deleted. Expected to fail: `test_a_job_of_an_earlier_protocol_outlives_an_upgrade`, which lowers the version in a job's record and runs no old agent.
