# Sandbox reaches the node

Found by reading the manual and journal of 0.4.0 against its promises.

**KS7, open.** A sandbox inside a job can do on the node's socket all that its user can. Try a socket that serves only that job. Expected to fail: `test_a_sandbox_inside_a_job_starts_no_other_job`.
