# `fsfreeze` of the store never returned while a job wrote there

Found by a tester of the core. The job, the node's evictions and every other writer on that file system hung until the job was killed.

**Cause.** A freeze waits for the writes that have begun, and holds up later ones. The job's `write` faulted on its evicted buffer, the fault needed memory, and only the node's own writes could free any.

**Fix.** When the store has ended no write for 5 s, the node looks for threads that are inside a write to its file system. Their reads get pages without waiting for room, as an excess (`FreezeWatch`).
Other faults still wait, or a disk that hangs would let every job outgrow the node.

**Test.** `test_a_freeze_of_the_store_ends_though_a_job_is_writing_there` hangs without the fix.

**Cost.** Such a freeze takes 5 s, and then as long as the rest of that one call needs without read-ahead. The excess can be as large as that rest.

**What is left.** The node does not see writes by `io_submit` or `io_uring`, through an overlay, or by a child that has no agent. The test's case with `io_submit` hangs, and is expected to fail. The others were not tried.

**KH28, open.** A freeze of the store's file system hangs while a job writes there by `io_submit`, io_uring or an overlay. `FreezeWatch` knows only plain writes. Expected to fail: `test_a_freeze_of_the_store_ends_though_a_job_is_writing_there`.
