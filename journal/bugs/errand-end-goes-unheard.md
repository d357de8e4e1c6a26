# A hook on a paged stack waits for ever for its errand

`errand-end-goes-unheard` was found by the tester of the promises, by reading the fix of `malloc-takes-a-descriptor`, which brought it. 0.4.0 does not have it. It breaks J1.

**How it shows.** A thread of a job that evicts heavily maps a file, from below the top 64 KiB of its stack or from a coroutine's. After some hundred calls, `mmap` never returns, and all other memory calls wait behind it.

**Cause.** `run_on_new_thread` (`src/agent/base/apart.cc`) has the kernel clear a word on the caller's stack when the errand's thread ends.
An ending thread [cannot wait for a page](../decisions/futexes.md), so the word stays set if its page was evicted meanwhile.

**Fix.** The word and the errand's stack lie in the agent's own memory, which is never paged.

**Test.** `test_a_thread_maps_files_while_its_stack_is_evicted` in `test_deep_stacks.py`.
