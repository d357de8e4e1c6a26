# One client's stale cache reached every node

**Found** by the tester of NFS, as `one-clients-stale-cache-reaches-every-node`. Jobs got the old bytes of a private index.

**Cause.** Where root could not open the file, the node read through the job's descriptor, and so through the client's cache.

**Fix.** The node opens a server's file anew with its user's ids and `O_DIRECT`. It shares no unsealed file that it can read only through the cache.

**Cost.** None that was measured.

**Test.** `test_a_clients_stale_cache_reaches_no_job` in `tests/kernel/test_nfs.py`. It has not been run on 0.4.0.
