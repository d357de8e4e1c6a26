# Frozen job holds up a writer

Found by reading the manual and journal of 0.4.0 against its promises.

**KS10, open.** A reader of a file delays its writers by 20 s, by mapping it and freezing the job. The lease waits for the agent. Expected to fail: `test_a_debugged_job_holds_up_no_writer_of_its_file`.

**KE7, open.** `touch` or a writer ends a job that is frozen or debugged for 20 s. Only the agent can give the file back. Expected to fail: `test_a_debugged_job_holds_up_no_writer_of_its_file`. See [unseen-changes](unseen-changes.md).
