# A thread's `malloc` asks the node for every page

`threads-ask-for-every-page` was found by the tester of the heap's fixes. It breaks M4, and came with the fix of `malloc-takes-a-descriptor`.

**How it shows.** In a job that fits, a second thread's million calls of `malloc(100)` took 14 to 20 s on a busy machine, and 0.25 s on 0.4.0.

**Cause.** With several threads, `count_needed` (`src/agent/hooks/grant.cc`) gives the largest value. That stays in `promised`, so each later request is a call to the node. A thread's arena grows by 4 KiB at a time.

**Fix.** The node answers with its count, and the agent goes on from that.

**Test.** `test_a_thread_that_fits_seldom_waits_in_malloc` in `test_threaded_hooks.py`.
