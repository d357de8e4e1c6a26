# In a container, what Python 3.13 started was not paged

**How it showed.** A tester of real programs ran `subprocess.run` in a Debian 13 image. The child had 308 MiB on a node of 64, and its warning wrongly blamed `/proc`.

**Cause.** That Python has `posix_spawn` close every descriptor from 3 on. libc does so past the agent's wrappers, and the two that lead to the agent and the node went too.

**Fix.** The hook of `exec` opens whichever is missing through `/proc/PARENT/fd`, if that is still the same file. This also covers a raw `close_range` in a child.

**Test.** `test_a_child_is_paged_whose_descriptors_libc_has_closed`, which failed before. Other programs pay nothing.

**Rejected.** Rewriting the list of actions in a wrapper. It takes a thousand single closes to spare two numbers.

**What is left.** The child may not look at a parent that is not dumpable, or whose first thread has ended.

**KP71, open.** In a container, what an undumpable parent starts by `posix_spawn` can run unpaged. It cannot take the two descriptors back. Expected to fail: `test_an_undumpable_parent_in_a_container_spawns_a_paged_program`.
