# `chmod` ended the jobs of a sealed index

**Found** by the tester of NFS, as `chmod-ends-job-on-sealed-index`. Its owner could still read it.

**Cause.** The node had opened it as root, who is nobody to the server.

**Fix.** The node opens a server's file anew with its user's ids and `O_DIRECT`. It shares no unsealed file that it can read only through the cache.

**Cost.** None that was measured.

**Test.** `test_its_owners_job_goes_on_when_others_may_no_longer_read_an_index` in `tests/kernel/test_nfs.py`. It has not been run on 0.4.0.
