# A child of `vfork` can hang once its parent has exited (open)

**How it shows.** A tester of the last repairs had such a child call `setrlimit(RLIMIT_AS)` after its parent had exited with a thread inside a hook. It hung in 4 runs of 5.

**Cause, by reading.** The child shares the agent's locks with its parent, and a dead thread still holds one. Any hook that takes it would wait too.

No fix has been tried. The limit is the child's own, so that hook could leave the lock alone there. `test_such_a_child_sets_its_limit_of_addresses` is expected to fail.
