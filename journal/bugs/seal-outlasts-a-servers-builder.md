# A seal outlasted a builder on the server

**Fixed:** [`seal` waits from the ctime](../decisions/evidence-from-file-servers.md). See `test_no_job_gets_what_was_sealed_before_the_last_store`. A server that keeps pages dirty for over a minute deceives NFS's own caches too. What follows is the state of 0.5.0.

**How it showed.** Found by the tester of NFS, as `nfs/seal-outlasts-a-servers-builder`. A client sealed an index that the server was still filling through a mapping. The seal stayed good, and sealing again said "sealed already".

**Cause.** No client sees that writer, and a store to a dirty page moves no time.

**Fix.** Linux cleans a page within 35 s, and the next store then moves the ctime. So on a file server `seal` waits until the last write is a minute old by the server's own clock, which its draft's ctime tells. The first fix went by the client's, and did not wait for a file that had been renamed or given a mode. `seal` believes no seal that was made within a minute of the file's ctime, and reads the file once more.
A client cannot make the server clean those pages sooner: it sends COMMIT only for its own writes.

Each opening, and `seal`, also compares eight of the server's pages with the seal. If one differs, the job gets nothing from the cluster's copy, and is ended at the first changed page that it needs.
Dropping such a seal would be wrong, since a damaged file looks the same and would then be read unchecked.

**Test.** `test_a_seal_does_not_outlast_a_builder_on_the_server` and `tests/kernel/test_nfs_builders.py`, in the guest.

**Cost.** Sealing a fresh file on a server takes up to a minute more. An opening takes eight reads of the server.

**What is left.** The seal stays good, until the next `seal` on a client, if the last stores miss all eight pages, and the builder has set its mtime back or the server keeps pages dirty for over a minute. Sealing on the server itself refuses a file that has a writer.
Expected to fail: the last case of `test_no_job_gets_what_was_sealed_before_the_last_store`.
