# A thread from copied attributes has no pin

**Open.** It was a tester's lead, which a fixer reproduced as far as the page.

**How it shows.** A program gives attributes a stack, copies them by assignment, and destroys or changes the original. After 64 more stacks it starts a thread from the copy.
The top of that stack can then be evicted. If that happens just as the thread ends, `pthread_join` hangs. No byte is wrong, and POSIX leaves such copies undefined.

**Cause.** [A review](heap-stays-pinned.md#own-stacks) ends each pin that no known attributes name and no thread uses. The agent does not see a copy being made.

| Fix that was not built | Why |
|---|---|
| Pin in `pthread_create` | Before glibc 2.34, libraries take that symbol's presence for a sign of threads, and would call it without libpthread. |
| End only pins whose stack shows that a thread has been there | A stack that has become data shows nothing, and would stay pinned again. |

**Test.** `test_a_running_threads_id_stays[copied]` is expected to fail. Its case `own` is the control.
