# Two kinds of open did not wait for a mapping to go back

Found by the review of 0.2.0.

**How it showed.** After `O_RDONLY | O_TRUNC`, a paged mapping gave the old bytes for a moment, where a plain run dies of SIGBUS.
And `truncate`, which opens with `O_NONBLOCK`, failed with EAGAIN on a paged file.

**Cause.** The first breaks no lease. The second is refused by any.

**Fix, for a job's own programs.** The agent wraps `open` and `openat`. After the first kind it opens the file for writing, which
waits for all leases. If that could end the program's record locks, it has the process's own files given back instead. It tries
the second kind again for 25 s. It cannot tell the node's lease from another program's, so it waits for those too.
[Imports](bug-heap-depends-on-file.md) no longer have a lease.

**Fix, for all.** A read from the disk that found the file emptied ended the job, as damage. It now waits for the mapping to go back, and the
thread gets the kernel's answer.

**Tests.** `test_a_read_that_finds_the_file_emptied_ends_in_a_bus_error`, `test_a_file_that_the_job_empties_has_gone_back_when_the_open_returns` and `test_an_open_for_writing_that_does_not_block_succeeds[job]`.

**Still open,** for programs outside a job and for raw system calls. [changing-files.md](changing-files.md) has what else was considered. It comes
with paging a file that somebody may write, and has nothing to do with images or imports. `test_a_file_that_another_program_empties_gives_no_old_byte`
and `test_an_open_for_writing_that_does_not_block_succeeds[outside]` are expected to fail.
