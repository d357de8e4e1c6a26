# A restart lost or shrank a cgroup's allocation

Found by the review of 0.2.0.

**How it showed.** Jobs whose `pagelend run` had exited each got the cgroup's whole limit, and the kernel killed one. A job that fitted its cgroup was partly evicted.

**Cause.** The cgroup was looked up by the pid of `pagelend run`. It was also measured before the job was charged, so the job's memory passed for other programs'.

**Fix.** A record has the cgroup. It is first measured when the loop runs, and a process that is left with the kernel gets its reservation back as it is attached.

**What lost.** Measuring half a second later would let a job grow into other programs' memory meanwhile.

**Tests.** In `test_allocations.py`: `test_jobs_in_the_background_share_their_cgroup_after_a_restart` and `test_a_job_that_fits_its_cgroup_loses_no_page_to_a_restart`.

**Left.** A job that was started under 0.2.0 has no such record, and is looked up by pid once.
