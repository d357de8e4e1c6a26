# The child of a process over its `ulimit -v` hung, and then died

**How it showed.** A tester of real programs ran `ulimit -v 40000; /bin/echo a | cat`. The child waited inside `fork` for ever, with its signals blocked.

**Cause.** Over that limit the kernel refuses even a mapping that only replaces another. The child's agent did not notice, and touched the gate that it had inherited, which nobody fills.

**Fix.** The first one only ended the child with status 125. Now the child first reserves the place of its Control block. If it cannot, it [runs without the agent's thread](child-in-chroot.md).
Its new gate is read-only, since a child over its `ulimit -d` died in the same way, as its fixer found by reading.

**Tests.** `test_a_child_beyond_its_limit_of_addresses_runs` and the tests of limits in `test_lone_children.py` failed before. It costs one `mmap` in each child.

**What is left.** Such a child cannot evict. About 40 MiB of each process's addresses are the agent's.
