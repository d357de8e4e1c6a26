# A robust mutex that is locked past the agent does not tell of its owner's death (open)

**How it shows.** A tester of the core locked one from a library that was loaded with `RTLD_DEEPBIND`, overflowed the node, and let the thread exit. The next locker waited for ever. The same holds for a function from `dlsym` on the C library's handle.

**Cause.** The agent keeps a locked mutex's page only by standing before `pthread_mutex_lock` in the loader's order. Such callers reach the C library's own. The page is evicted, and a dying thread cannot wait for it.

No fix was built. The agent's patches replace a function whole, as it can do for a system call's wrapper, but here it would have to call the original too.

**Test.** `test_a_robust_mutex_that_is_locked_past_the_agent_reports_its_dead_owner` is expected to fail.

**KH15, open.** A robust mutex that is locked through `RTLD_DEEPBIND` or `dlsym` never tells of its owner's death. Its page is evicted. Patch the C library's own function. Expected to fail: `test_a_robust_mutex_that_is_locked_past_the_agent_reports_its_dead_owner`.
