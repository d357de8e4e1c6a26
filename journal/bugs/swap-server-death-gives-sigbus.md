# A job died of SIGBUS, and was not told that its swap server had died

**No process dies alone any more, but all jobs that swap are still ended.** One stage used to get SIGBUS up to 200 ms before the rest were ended, and a damaged page gave it SIGBUS with a mere warning.
The service now keeps a copy of the server's FUSE connection, so reads wait until it has ended the jobs. The server holds a damaged read back in the same way. A job whose service has gone gets 125.
The service gives the connection up after 10 s, since it may itself be waiting for the dead device. A script could still commit then, or if both are killed, but its status is 125.

| To prevent that commit too | Why it is not built |
|---|---|
| Each job's keeper holds the connection | Whoever has it can read other users' swapped pages. And while anybody holds it, every read of the dead device waits, so one stopped keeper would keep swap from going off. |
| A third process of root's holds it | Whatever kills both, such as `systemctl kill`, kills that too. |
| The check at [a kill for memory](neighbour-gets-job-killed.md) | These jobs have no agent. |

**How it showed.** `test_the_death_of_the_server_ends_jobs_and_swap` in `tests/kernel/test_swap.py` failed in one guest of Debian's 6.12. The job's status was signal 7, where the manual promises 125 and a message.
A script whose child had died so could have exited with 0.

**Cause.** The service looks at its jobs every 50 ms, and at the device every 200 ms. A job that was seen to be over in between was no longer among those that the device's failure ended.

**Fix.** Whenever a job is seen to be over, the device is looked at too.

**Test.** `test_a_job_that_dies_of_the_servers_death_before_the_service_sees_it` stops the service until the job has died. Without the fix it fails whenever the look at the jobs is due first, so it runs twice.
Its first two forms passed without the fix. They let the service go on while the job was still exiting, so that the job was not yet over.

**Cost.** A job that finishes within 50 ms before the server's death gets 125 too.

**KE57, open.** A full disk, or the swap server's death, ends every job under kernel swap. One that had just finished gets 125 too. The server has no standby, and does not wait for room. Expected to fail: `test_a_job_outlives_the_death_of_the_server`.
