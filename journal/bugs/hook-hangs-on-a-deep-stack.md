# A hook never returns if its stack is evicted

`hook-hangs-on-a-deep-stack` was found by the tester of the heap's fixes. It breaks J1, and came with the fix of `malloc-takes-a-descriptor`.

**How it shows.** A thread that uses over 64 KiB of its stack calls `mprotect(PROT_NONE)`, or maps a file of a slow server, while its job evicts. The call never returns, and takes no signal.
After such an `mmap`, the other threads' memory calls wait too. 0.4.0 goes on.

**Cause.** `run_on_new_thread` waits for the kernel to clear a word on the caller's stack. A thread that is ending cannot wait for a page, so the word stays set if its page has left.

**Fix.** The word and that thread's stack are in the agent's own memory, which is never paged.

**Test.** `test_a_hook_returns_though_its_stack_is_evicted` in `test_threaded_hooks.py`.
