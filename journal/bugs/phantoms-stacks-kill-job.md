# Phantoms' stacks had no bound

The tester of scouts and lines found `phantoms-stacks-kill-job`.

**How it showed.** The kernel killed a job in a cgroup of 128 MB, whose function for one item had 600 KB of locals.

**Cause.** Each of a runner's 64 phantoms touched its own copy of that frame. Their number followed only the memory for copies.

**Fix.** A split run measures stacks by `mincore`: the surveyor's before the first split, and then now and again that of the strand that has just run. It keeps as many phantoms as fit in the size of its copies, or in 1 MiB, and frees the other stacks.
The stack pointer would not do, since a large frame may lie between two misses.

**Cost.** Such a program has fewer items under way. A scout may now call `mincore`, and `fallocate` on its runner's file. The stacks are bounded, but are not charged in advance.

**Test.** `SplitRunTest.HasNoMorePhantomsThanHaveRoomForTheirStacks`.
