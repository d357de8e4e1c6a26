# A hook faulted on its stack while it held the lock that eviction needs

Found by the review of 0.2.0.

**How it showed.** Under `--memory`, a job whose threads called `mprotect` from deep in their stacks stood still for ever. After a restart
any such job could, since the next daemon serves no fault until the agent has answered.

**Cause.** The stack's page was evicted while the thread waited for the lock. Its fault then waited for room, and the agent's thread for the lock.

**Fix.** The program's threads hold that lock only inside `between_evictions`, which copies the change to a stack of the agent's and runs it there.

**Test.** `test_a_hook_on_a_paged_stack_does_not_hold_up_eviction` in `test_hooks.py` hangs on 0.2.0.
`test_a_hook_on_a_paged_stack_does_not_hold_up_the_next_daemon` covers the restart, and hung in three runs of four there.

**Cost.** One more uncontended lock in `munmap`, `mremap`, `madvise` and `mprotect` of a paged process, and 16 KiB of addresses.

**Rejected.** Having the agent's thread give up on the lock once its orders are cancelled. That ends the wait after a restart, but not the one under a limit.
