# A threaded process that fits asks its node for every page

`threads-ask-at-every-growth` was found by the tester of the promises, by reading the fix of `malloc-takes-a-descriptor`, which brought it. 0.4.0 does not have it. It breaks M4.

**How it shows.** Two threads each call `malloc(100)` a million times, in a job that fits. On a busy machine that took 7 to 10 s, against 0.55 s under 0.4.0 and 0.3 s without pagelend.

**Cause.** `count_needed` (`src/agent/hooks/grant.cc`) no longer counts in a process with threads, and gives the size of all addresses.
So `ask_for` never again finds room in the grant, and calls the node each time. The C library grows a thread's arena by 4 KB.

**Fix.** The node's answer carries its count. Hooks also take off what they unmap of their last 64 mappings, so a loop that maps and unmaps asks for nothing.
Under a daemon of 0.4.0, which gives no count, a process of this release still asks each time.

**Test.** `test_a_threads_heap_grows_without_waits` in `test_threads_that_fit.py` counts the thread's waits.
