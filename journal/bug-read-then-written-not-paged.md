# Memory that was read before it became writable was never paged

**How it showed.** A tester of the core mapped 300 MiB read-only, read it, made it writable and filled it. All of it stayed resident on a node of 64 MiB. 0.2.0 does the same.

**Cause.** While the process fitted, its reads mapped the kernel's page of zeros, which `smaps` does not count, and a write to which causes no fault that the node sees. Paging began just before the `mprotect`, and the node
searched only writable or resident mappings for pages that were there already.

**Fix.** It searches readable ones too. `test_memory_that_was_read_before_it_became_writable_is_paged` failed before.

**Cost.** That search, once, when paging begins. By reading, such memory is still missed if it has no access at that moment.
