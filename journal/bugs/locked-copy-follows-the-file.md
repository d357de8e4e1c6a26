# A locked private mapping shows later writes to its file

`locked-copy-follows-the-file` was found by the tester of the promises, who compared a seeded program's answers with and without pagelend. It breaks J1.

**How it shows.** A program maps 4 MiB or more of a file with `MAP_PRIVATE` and `PROT_WRITE`, and calls `mlock`. Linux then copies each locked page, so that a later write to the file does not show.
In a job it shows, with status 0, even if the file fits. POSIX leaves that open, so few programs count on it. `mlockall` differs in the same way, but is documented to lock only anonymous memory.

**Cause.** `on_mlock2` (`src/agent/hooks/locked_memory.cc`) only reads the pages wherever `may_hold_paged_file` is true, and that covers files that were left to the kernel too.

**Fix.** Each anchor remembers whether its file was mapped as writable, and `mlock` populates those parts for writing. In a paged file that sends their blocks back to the kernel, as any write does.

**Test.** `test_a_locked_private_mapping_is_a_copy` in `test_locked_mappings.py`. The same program passes outside a job.
