# Closed index cannot be removed

**Open.** Found by the tester of NFS. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job that has closed an index on NFS cannot remove its folder: `rmdir` and `rm -r` fail with "Directory not empty".

That fails a pipeline that cleans up a temporary index. The job has read only a part of it, and the server is 2 ms away. It happens after `munmap` too.

The folder should go, as it does without `--index`.

**Cause,** from reading the code of 0.4.0: the node still has the file open, so the NFS client renames it to .nfsXXXX in place of removing it. `close` does not wait for the node (src/agent/files/index_reads.cc:115), whose loads and read-ahead keep its descriptor (src/files/indexes/index.cc:19) until they have ended.

**A possible fix,** not yet tried: let the last `close` or `munmap` of a server's index cancel its loads, and wait until the node has closed the file. Imports do that already (imports.cc:78).

**Test.** `tests/bugs/nfs/closed-index-cannot-be-removed.py` is expected to fail.
