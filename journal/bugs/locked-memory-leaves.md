# Memory under `mlockall` or `MAP_LOCKED` went to the disk

Found by the review of 0.2.0.

**How it showed.** Both calls succeeded and locked nothing, so a key in such memory could be written to the backing store.

**Cause.** The hooks dropped the flag and skipped the call. The kernel's own `mlockall` would lock the agent's staging area and doorbell.

**Fix.** Both follow the rule of `mlock`. `MCL_CURRENT` locks each anonymous mapping but the agent's, and under `MCL_FUTURE` the hooks lock
what `mmap`, `brk` and `mprotect` add. Beyond an eighth of the job's memory a mapping stays paged, and the report says so.

A lock grows with `mremap`, which no rule saw: a locked buffer that was grown could not be evicted any more. The node is now asked again.
It was first asked for the whole mapping, so a key that had been locked lost its lock when its buffer grew too large, and a mapping that was locked in part got one lock or none. Its fixer found that by reading.
It is now asked only for what has been added: `what_was_locked_stays_so_when_its_mapping_grows` failed before.
Every lock is left as one that takes effect on a fault, since `mremap` otherwise faults in what it adds, while it keeps evictions out.

**Tests.** The scenarios `maps_locked_memory`, `locks_future_memory` and `locked_memory_outgrows_the_node`, and
`test_mlockall_keeps_what_is_mapped`. All fail on 0.2.0.

**Cost.** These calls can now fail at the user's limit of locked memory, as they do without pagelend.

**That fix failed a later `mmap`.** A tester of the core had an ordinary user's program try `mlockall` and go on if refused. The kernel counts all mappings and refuses. The hook counted only anonymous ones and agreed,
so a later `mmap` failed at `ulimit -l`. Such memory now stays unlocked, as it did for `brk`, and the report says so. Refusing as the kernel would was not chosen: the agent's own addresses are in that count.
`test_a_program_that_only_tries_mlockall_maps_beyond_its_limit` failed before.

**Locks that no hook has made.** Asking only for what was added split a mapping whose lock was not on fault, such as a file's with `MAP_LOCKED`, so a tester got EFAULT from its next `mremap`. The same tester saw `realloc` hang for ever
after a raw `mlock`, as it did in 0.2.0: the kernel faulted in what it added while the hook kept evictions out. The hook now turns any lock into one on fault before the mapping grows. That costs a paged process one `msync` for each growth.
`grows_a_locked_file_again_and_again` failed without it, and `grows_what_a_library_has_locked` hung. Under a program's own seccomp filter the hook does not ask unless it has itself locked something, so a raw lock can still hang it there.
