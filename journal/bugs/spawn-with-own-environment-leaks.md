# Each child with a long environment leaked memory in its parent

The tester of real programs found `spawn-with-own-environment-leaks`.

**How it showed.** 3,000 starts leaked 46 MiB of unpaged memory in a job of 24.

**Cause.** The hook of `exec` mapped room for the new environment, and unmapped it only if the call failed. In a child of `vfork` that mapping is the parent's.

**Fix.** The child has the kernel clear a word when it leaves that memory, by `set_tid_address`. The next such `exec` unmaps what is left (`ExecRoom`). Room for each thread would leak with each thread.

**Cost.** Two more system calls for such an `exec`.

**Test.** `test_children_with_a_long_environment_of_their_own_leak_nothing`.
