# Take over grows with the job

Found by reading the manual and journal of 0.4.0 against its promises.

**KP40, open.** A take-over grows with the job: 2.25 s at 16 GiB, and once 29 s for 90 GB. Serving before all tables are built is untried. Expected to fail: `test_a_large_job_is_taken_over_with_as_little_work_as_a_small_one`. See [bug-watchdog-in-take-over](watchdog-in-take-over.md).
