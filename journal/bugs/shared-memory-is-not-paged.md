# Shared memory is not paged

Found by reading the manual and journal of 0.4.0 against its promises.

**KP16, open.** Shared memory, the main stack and huge pages take a node over its limit. `UFFDIO_MOVE` takes only private pages. Expected to fail: `test_a_job_stays_within_its_limit_with[shared memory]`. See [rpm-and-probes](../decisions/rpm-and-probes.md).
