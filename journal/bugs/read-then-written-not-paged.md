# Memory that was read before it became writable was never paged

**How it showed.** A tester of the core mapped 300 MiB read-only, read it, made it writable and filled it. All of it stayed resident on a node of 64 MiB. 0.2.0 does the same.

**Cause.** While the process fitted, its reads mapped the kernel's page of zeros, which `smaps` does not count, and a write to which causes no fault that the node sees. Paging began just before the `mprotect`, and the node
searched only writable or resident mappings for pages that were there already.

**A fix was undone.** It searched readable mappings too. A tester of that fix found that memory which was only ever read then counted as dirty and resident:
reading 2 GB took 11 s instead of 0.7, and a job that read 100 GB was ended. That is worse than an excess of which the job is told.

**KP19, fixed.** The search now comes when the memory becomes writable, so memory that is only ever read still costs nothing. The agent notes the span of the mappings of 1 MiB or more that were read-only before paging began, and its hook for `mprotect` asks for a search there.

**Cost.** One call to the node for each `mprotect` that opens memory in that span for writing. Pages of zeros then count as resident until they are evicted, as in a mapping that was always writable.
A tester's job read 20,000 MiB so on a node of 64 MiB, made it writable, wrote one byte and went on to other memory. It took 192 s, against 11 s before, and 53 s with a mapping that was always writable (one run each, on a crowded machine).
A raw `mprotect` is [not seen](library-arrays-not-paged.md).

**Test.** `test_memory_that_was_read_before_it_became_writable_is_paged`, which failed before.
