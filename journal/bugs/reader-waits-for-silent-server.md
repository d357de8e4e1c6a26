# A job that had read a file waited for its silent server

**How it showed.** A tester of imports had a job read a sealed index from a file server and close it. The server stopped answering and the
lenders died. The job waited for as long as the server did, where a plain run needs it no more.

**Cause.** An import turned to [its copy](heap-depends-on-file.md) only after a failed read, and this one never ended.

**Fix.** If a fetch of such a file has waited for 2 s, the import changes over to its copy. A file on a disk of the node's is left out, since a
long queue there is no silence.

That has gone since: [no file on a server is imported](long-read-is-many-calls.md).

**Test.** `test_a_job_that_has_read_a_file_does_not_wait_for_its_server`, which hangs without the fix.

**Cost.** That one wait of 2 s, and the job's pages are its own from then on. Each fetch of such a file takes an entry in a map.
