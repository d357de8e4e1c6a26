# A job with more mapped files than `ulimit -n` was ended

Found by the review of 0.2.0.

**How it showed.** "Too many open files" ended a program that never had more than one open.

**Cause.** The keeper has a descriptor for each leased file, under the job's own limit and in the table of `pagelend run`.

**Fix.** The node reads the hard limit of `pagelend run`, and leases a fifth as many files. The rest stay with the kernel, and the report says so.

**Test.** `test_a_job_may_map_more_files_than_it_may_have_open`.

**Cost.** Under a hard limit of 1,024, a job has 204 local files paged at a time.
