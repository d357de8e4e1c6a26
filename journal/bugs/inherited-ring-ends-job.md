# Inherited ring ends job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE42, open.** A job that inherits an io_uring ring is ended. The ring cannot be restricted afterwards. Expected to fail: `test_a_job_inherits_a_ring`.
