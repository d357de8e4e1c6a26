# Stacks of coroutines were not paged, and took too many mappings

Found by the review of 0.2.0.

**How it showed.** A program with 30,000 guarded stacks had `mmap` fail after about 21,800, with 170 MiB resident on a node of 64. `mremap`
of such a stack failed with EFAULT.

**Cause.** The top 64 KB of every `MAP_STACK` mapping was split off and never paged, since the kernel clears a thread's id there when it ends.

**Fix.** That is done only where the C library itself maps the stack, or the program makes raw calls. A stack that the program gives to
`pthread_attr_setstack` or `clone` has its page pinned there. A stack that is split can now be moved.

**Tests.** `test_the_stacks_of_coroutines_are_paged_whole` in `test_hooks.py`, and the scenario `stack_mapping_grows`. Both fail on 0.2.0.

**Cost.** None was seen. Before glibc 2.34 the threads' code is in a library that may be loaded at any time, so there every such mapping is still split.
