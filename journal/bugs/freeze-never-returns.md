# `fsfreeze` of the store never returned while a job wrote there

Found by a tester of the core. The job, the node's evictions and every other writer on that file system hung until the job was killed.

**Cause.** A freeze waits for the writes that have begun, and holds up later ones. The job's `write` faulted on its evicted buffer, the fault needed memory, and only the node's own writes could free any.

**Fix.** When the store has ended no write for 5 s, the node looks for threads that are inside a write to its file system. Their reads get pages without waiting for room, as an excess (`FreezeWatch`).
Other faults still wait, or a disk that hangs would let every job outgrow the node.

**Test.** `test_a_freeze_of_the_store_ends_though_a_job_is_writing_there` hangs without the fix.

**Cost.** Such a freeze takes 5 s, and then as long as the rest of that one call needs without read-ahead. The excess can be as large as that rest.

**What is left.** The node does not see writes by a child that has no agent.

**KH28, fixed.** A freeze hung while a job wrote there by `io_submit`, io_uring or an overlay, since `FreezeWatch` knew only plain writes. A thread that submits requests, or is one of io_uring's, now counts if its process has a file there open for writing.
An overlay counts if it shows the store's size. io_uring was not tested. The other two are cases of `test_a_freeze_of_the_store_ends_though_a_job_is_writing_there`.

**Test of what remains.** `test_so_it_does_if_the_writer_is_a_child_without_an_agent`.
