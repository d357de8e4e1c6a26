# A seal was made from a stale cache

**How it showed.** Found by the tester of NFS, as `nfs/seal-is-made-from-a-stale-cache`. An index was updated in place, and sealed again on a client where a program had it open for writing. It got the old fingerprint, so jobs on all nodes got the old index.

**Cause.** Such a client takes the server's new times, but keeps its old pages.

**Fix.** On a file server, `seal` reads with `O_DIRECT`. So does a mount that reads its source.

**Test.** `test_a_seal_is_not_made_from_a_stale_cache`, in the guest.
