# The tops of new threads' stacks are charged late

**`stack-tops-are-charged-late`, open.** Found by the checker of changed tests, who took the wait out of the test of [KP18's fix](bug-import-leftovers.md). It breaks **no-excess**.

**How it showed.** A job fills a node of 16 MiB, and then starts 128 threads that each use 32 KiB of their stacks. It had more than its limit and the 2 MB that a process is allowed, in 6 runs of 6.
With the threads first and the heap afterwards, it was within them in 24 runs of 24.

In the rounds `imports` and `restarts-imports`, jobs are up to 1.5 MiB over. The one that we looked at had 64 threads, so this is the likely cause.

**Cause.** The top 64 KiB of each stack are left to the kernel, so no fault tells of them. `UnpagedWatch` charges them at its next look, up to 0.1 s later, and only then do other pages leave.

**Not tried.** The hook of `pthread_create` could have the top charged first. That costs each new thread a call to the node.

**Test.** The cases "at once" of `test_a_process_with_many_threads_stays_within_its_limit` are expected to fail. Its other cases wait for the look, and must pass.
