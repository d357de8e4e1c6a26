# A test takes the status of `strace` for the job's

A run of the whole suite on a busy machine found it. `test_no_dirty_page_is_reclaimed_beside_swap_where_mbind_is_refused` got status 1 in place of 125, and then did so in 3 of 73 runs.

**Cause.** A job that is ended is first stopped, and then killed. If the kill comes while `strace` handles the stop, its `PTRACE_LISTEN` gives EIO, and it exits with 1. The job was ended rightly, with its message.

**Fix.** That test and its neighbour use `strace -D`, so that the status is that of `pagelend run`. It was right in 92 of 92 runs, in none of which `strace` printed that error.
