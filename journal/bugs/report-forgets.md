# A restart wiped a job's counts, peaks, notes and age

Found by the review of 0.2.0.

**Cause.** They were in ordinary memory.

**Fix.** `JobHistory` copies them into records four times a second, and at an orderly stop.

**What lost.** Counting straight into a record would make the layout of `PagingCounters` a part of the format.

**Test.** `test_a_report_covers_what_came_before_a_restart`.

**Cost.** 13 KB a job. A crash loses the last 0.25 s. The list of jobs forgets the processor time of processes that had ended.

**KP42, open.** A restart loses 0.25 s of counts, ended processes' CPU time, and the reason for advice to seal. They are not in the records. Expected to fail: `test_a_job_keeps_the_cpu_time_of_a_child_that_has_ended[dies]`.
