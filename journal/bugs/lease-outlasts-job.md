# A lease outlasted its job

Found by the review of 0.2.0.

**How it showed.** In `pagelend run -- program && truncate ...`, the second command could fail with EAGAIN.

**Cause.** A lease went with the last page table that had its file, and those are freed in slices after the job has ended.

**Fix.** If all of a job's processes are dead when its report is asked for, the node drops the leases first.

**Test.** `test_no_lease_outlasts_the_job`.
