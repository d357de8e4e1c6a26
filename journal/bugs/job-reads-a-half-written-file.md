# A job reads a half-written file

**Fixed.** Found by the tester of the fixes for mounts and preloads.

**How it showed.** A job has read the start of a server's unsealed index. A program rewrites the index in place, with a release that starts alike. The job overtakes the writer, gets new bytes and then old ones, and has status 0. It would get the same without pagelend, but the manual says that it has seen one version.

**Cause.** After a new mtime, the process goes on if the file still has all that it has read. Nothing shows that a server's file still has a writer.

**Fix.** On a server, a new mtime ends the job, as it fails a mount's read. [So does `touch`](touch-ends-a-servers-readers.md) now, which is the lesser bug.

**Test.** `test_nor_does_a_job_read_one`.
