# A take-over reserved memory that a later job had

Found by the check of the promises.

**How it showed.** Just after a restart, `status` had up to 30% more than the node's memory, and no excess. It did so in 19 of 20 restarts when a job's file had just gone back to the kernel.

**Cause.** Jobs are taken over one by one. For the first the node looks empty, so it got a reservation for all of its file. The next job's resident pages were then charged on top. Its fixer found the
same for a mapping that the last daemon had reserved only where it was touched.

**Fix.** Nothing is reserved until all jobs have their pages again. What then does not fit is paged.

**Test.** `test_a_take_over_reserves_nothing_that_a_later_job_has`, of which both cases fail without the fix.

**Cost.** None.

**Charged twice.** The long check then reported excesses of 30 to 110 MB on nodes of 512 MB, and once a peak 7% over the limit, in `storm-untouched`. A process whose whole mapping did not fit got no reservation at all.
So its memory was charged as unpaged, and again as it was adopted. It now gets one for what it has. `test_a_process_that_is_reserved_by_blocks_is_charged_once` fails without that.

**An excess became resident memory.** The check of the promises restarted the daemon of a job that a debugger had taken over its limit. The report then had a peak of resident bytes above that limit, since inherited pages were charged as if they had
found room. They now count as an excess where they do not fit. `test_a_restart_keeps_a_debugged_jobs_excess_apart` failed before, and the fix costs nothing.
