# `pthread_join` hung on a thread with a stack of its own

Found by a tester of the core, about once in 10,000 threads on two crowded cores.

**Cause.** The kernel clears a thread's id as it ends, and cannot wait for that page, so `pthread_attr_setstack` pins it. `MADV_DONTNEED` dropped the pin, though a pool
may use the same attributes again. The older `pthread_attr_setstackaddr` set none.

**Fix.** A pin now lasts until its memory is unmapped, and both functions set one. So an allocator that only discards no longer frees [such pages](bug-heap-stays-pinned.md#own-stacks-open).
A pin in `pthread_create` would also cover a stack that is mapped anew under old attributes, but would put the agent before every program's threads. It was not built.

**Tests.** The scenarios `own_stack_is_discarded_between_threads` and `own_stack_is_given_by_its_top` fail without the fix. They look at the page, since the hang is too rare.
