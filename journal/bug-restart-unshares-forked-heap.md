# A restart charges a forked heap once for each worker (open)

**How it shows.** A tester of the core had four forked workers share 150 MiB on a node of 256. After a restart the job was paged for the rest of its life, and `status` showed up to 750 MiB. Its real memory stayed within the node, and no byte was wrong.

**Cause.** No record tells which blocks the processes share. The next daemon wants the whole heap for each, and so takes them all over.

**What was tried.** A new kind of record, one for each process and shared block, with a name that all its holders have. The next daemon joined them in one family, and reserved each block once when all jobs were back.
The tester's job then stayed at 193 MiB through two restarts. It was not kept: it adds to the format that every later release must read, and no search for faults had been run on it. It would also cost each fork one record for every 2 MiB.

**Test.** `test_a_forked_heap_that_fits_is_charged_once_after_a_restart` is expected to fail.

**KP36, open.** A restart charges a forked heap once for each worker: 750 MiB for 150. A job that fitted is then paged. A record of shared blocks worked, and was not kept. Expected to fail: `test_a_forked_heap_that_fits_is_charged_once_after_a_restart`.
