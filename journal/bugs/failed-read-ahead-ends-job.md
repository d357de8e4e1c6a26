# A failed read-ahead ended its job

The tester of NFS found `failed-read-ahead-ends-job`.

**How it showed.** A job called `MADV_WILLNEED` while its export was withdrawn for a few seconds, and was ended although it needed no page then.

**Cause.** The loader ended the job for any load that failed.

**Fix.** A failed load for which no thread waits is given up. A fault tries again, and ends the job if that fails too.

**Cost.** None.

**Test.** `test_a_read_ahead_that_fails_ends_no_job`.
