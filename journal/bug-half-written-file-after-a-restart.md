# After a restart, a job reads a half-written local index

**Fixed in part.** Found by the tester of clients, in [the fix for servers](bug-job-reads-a-half-written-file.md).

**How it shows.** A job has read the start of a local index without a seal, and the daemon restarts. A program then rewrites the index in place, with a release that starts alike.
The job overtakes the writer, gets new bytes and then old ones, and has status 0. The manual says that it has seen one version. Without the restart it is ended.

**Cause.** The new daemon has no watch on the file. `OneRead::adopt` takes a new mtime for a write only on a server. Elsewhere it goes on if the file has all that was read, even while a writer has it open.

**Fix.** A node that refuses a file for its writer now says so, and after a new mtime the job is then ended. A reader that has no daemon at that point waits for one, since only a lease shows a writer.

**Cost.** After `touch`, a reader stands still while its daemon is away, and is ended if that lasts 150 s.

**Test.** `test_a_job_overtakes_the_writer_of_a_local_index`.

**Open: a writer that closes the file between its pieces.** After a restart, the job then goes on with the file as it is, as a new `open` would. All its bytes are of that one state. `test_a_writer_closes_the_index_between_its_pieces` is expected to fail.
Doubting each new mtime that no daemon had watched made it pass. But that ended readers after a restart and `touch`, which nothing can tell from a write to an unread part, and so it was undone. A fix has to keep the watch through the restart.
