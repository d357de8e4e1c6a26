# Upgrade ends old jobs

Found by reading the manual and journal of 0.4.0 against its promises.

**KE13, open.** The upgrade to 0.4.0 ends running jobs of 0.3.0 and 0.2.0. The code for older agents was deleted. Expected to fail: `test_a_job_of_an_earlier_protocol_outlives_an_upgrade`, which lowers the version in a job's record and runs no old agent.
