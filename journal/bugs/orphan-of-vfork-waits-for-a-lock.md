# A child of `vfork` hung once its parent had exited

**How it showed.** A tester of the last repairs had such a child call `setrlimit(RLIMIT_AS)` after its parent had exited with a thread inside a hook. It hung in 4 runs of 5.

**Cause.** The child shares the agent's locks with its parent, and a dead thread still held one. Every memory call waited too, as it did at a gate that the node had closed,
or in a call to the node that nobody would answer now. A child of `CLONE_VM` has the same fate, and so has one whose parent starts another program.

**Fix.** The kernel clears a word when the agent's thread ends, so a hook can tell that it runs in such an orphan. It then takes a lock after 0.1 s, passes the gate, and asks the node nothing.
No page is evicted any more, so its calls are as safe as raw ones. The node answers a call that was under way.

Its fixer found by reading that a later call got the result of an earlier one. A file that was just being paged could then have been replaced by zeros. It now stays with the kernel.

**Tests.** `test_such_a_child_sets_its_limit_of_addresses` and `test_orphans.py` hung before.

**Cost.** One `getpid` when a hook must wait for another.

| Option that lost | Why |
|---|---|
| Take no lock in such a child | While its parent lives, its memory calls must be kept apart from evictions like any thread's. |
| Ask `getppid` whether the parent has gone | That stays the same when the parent starts another program. |
| A timeout for every wait | After a stop the kernel would go on by `restart_syscall`, which a seccomp filter may forbid. |

**What is left.** Under a program's own seccomp filter the agent does not ask for `getpid`. So a wait that began before the parent's end lasts.

**KH25, open.** Under its own seccomp filter, a child of `vfork` waits for ever on its dead parent's lock. The agent dares not call `getpid`. Expected to fail: `test_a_rare_program[leaves_an_orphan_under_its_own_filter]`.
