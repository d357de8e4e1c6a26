# A job hung that mapped addresses which it had just freed

**How it showed.** A tester of the core used the old way to an aligned address: `mmap`, `munmap`, and `mmap` there with `MAP_FIXED`. That is sound with one thread.
The job hung with no message, and so it does under 0.2.0.

**Cause.** A process is attached late, often inside that very call, and a forked child anew. The kernel put the agent's Control block in the hole, and the program's mapping then replaced it.
The page that anchors the userfaultfds could be lost in the same way, unnoticed.

**Fix.** Both have places that are reserved at the program's start, and a child uses the hole that its parent's block leaves. A ring accepts no address, so its place is the first
free page, which the kernel chooses again. A stand-in lies elsewhere only while the gate is closed, and a mapping with a hint or `MAP_FIXED_NOREPLACE` now waits for that too.

**Test.** Both cases of `test_attaching_takes_none_of_the_programs_addresses` fail without the places, and the first without the ring's alone. The stand-in was found by reading, and has no test.

**Cost.** Two more mappings at each program's start, and 2 MiB of addresses in one that is never attached.

**Rejected.** A hint far from all other mappings. It would split the room for a very large reservation.

**What is left.** The block goes wherever there is room if the daemon dies while the process attaches, or if a child's raw `mmap` has taken the hole first.

**KE51, open.** A `MAP_FIXED` at freed addresses can replace the agent's block, after a daemon's death as it attached. The block then has no reserved place. Expected to fail: `test_attaching_leaves_freed_addresses_free[dies]`.
