# A restart charged a forked heap once for each worker

**Fixed.** What remained was the upgrade from 0.4.0, whose jobs are [no longer taken over](../decisions/upgrade-without-take-over.md). That test has gone.

**How it shows.** A tester of the core had four forked workers share 150 MiB on a node of 256. After a restart the job was paged for the rest of its life, and `status` showed up to 750 MiB. Its real memory stayed within the node, and no byte was wrong.

**Cause.** No record tells which blocks the processes share. The next daemon wants the whole heap for each, and so takes them all over.

**KP36, fixed.** Each process has a record for each shared block, with a name that all its holders have. The next daemon joins them in their families, and reserves each block once when all jobs are back.
A block that no longer fits falls to each process's own account. Untouched blocks have records too, or a pool with one large, unused mapping would be paged all the same.

An earlier try of this had worked, and was dropped because it adds to the format.

**Cost.** Each fork makes a record of 56 bytes for every 2 MiB. A daemon of 0.4.0 leaves none, so the upgrade from it still charges each worker.

**Tests.** `test_a_forked_heap_that_fits_is_charged_once_after_a_restart`, and `test_a_pool_that_writes_here_and_there_is_not_paged` with two restarts.
`test_a_forked_heap_that_fits_is_charged_once_after_the_upgrade` is expected to fail in `make test-upgrade`.

**Found by reading the fix.** A daemon that died just as it had taken a process over could leave these records, and the next would have held writes to those blocks for ever. It now ignores a paged process's blocks. No test reaches that moment.
