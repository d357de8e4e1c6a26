# The tops of new threads' stacks are charged late

**`stack-tops-are-charged-late`, open.** Found by the checker of changed tests, who took the wait out of the test of [KP18's fix](import-leftovers.md). It breaks **no-excess**.

**How it showed.** A job fills a node of 16 MiB, and then starts 128 threads that each use 32 KiB of their stacks. It had more than its limit and the 2 MB that a process is allowed, in 6 runs of 6.
With the threads first and the heap afterwards, it was within them in 24 runs of 24.

In the rounds `imports` and `restarts-imports`, jobs are up to 1.5 MiB over. The one that we looked at had 64 threads, so this is the likely cause.

**Cause.** The top 64 KiB of each stack are left to the kernel, so no fault tells of them. `UnpagedWatch` charges them at its next look, up to 0.1 s later, and only then do other pages leave.

**Their charge made excesses of its own, fixed.** The round `written-lines` failed in 9 runs of 10, with a job of 32 threads up to 144 KiB over. The suspects were the day's changes to lines, locators and victims.
A backtrace at each excess showed this charge instead. It is estimated as the process's anonymous memory less the pager's, and fell from 40 pages to 0 and back about ten times in a run, probably since pages that are leaving still count as the pager's.
Each rise was charged by force, and a node of 16 MiB has a reserve of 16 pages. Now the tops that lie within a process's usual 8 MiB wait for room, as a fault does, and 12 runs of 12 passed. So the report no longer calls those an excess. What is beyond 8 MiB is still charged at once.
Keeping the highest estimate would have left the first rise.

**Not tried.** The hook of `pthread_create` could have the top charged first. That costs each new thread a call to the node.

**Test.** The cases "at once" of `test_a_process_with_many_threads_stays_within_its_limit` are expected to fail. Its other cases wait for the look, and must pass.
