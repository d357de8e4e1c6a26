# The rare reasons for ending a job (open)

**How it shows.** `docs/compatibility.md` lists cases in which the node cannot be sure of a correct job's memory, and ends it. The review of 0.2.0 met one in 39 of 86 runs:
threads that mix raw `mremap`, `munmap` and `madvise`. The scenario `library_moves_while_others_move` was ended in 20 of 20, each time with a true message.

**Cause.** The kernel queues an event only after it has unlocked the mappings, and gives it no number. When threads take each other's addresses, two orders of the
same events can both be possible and leave different pages there. Evicted pages leave no trace in the process by which to tell.

**Not built.** Serialising raw calls by a seccomp filter that reports them. Every child would inherit it, and it needs `no_new_privs`.

**Test.** `test_threads_that_take_each_others_addresses_are_not_ended`, expected to fail. The other cases of that list are unchanged.

**KE32, open.** Threads that mix raw `mremap`, `munmap` and `madvise` are ended (39 of 86). Events have no order. A reporting filter was not built. Expected to fail: `test_threads_that_take_each_others_addresses_are_not_ended`.
