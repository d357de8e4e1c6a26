# A guard in an index hangs a child that cannot evict

**Gone.** A job [can make no such guard](fill-erases-a-guard.md) any more, and the tests went with that. The rest is about an earlier fix, which is deleted.

`guard-spins-in-a-lone-child` was found by the tester of the heap's fixes. It breaks J1, and is what the fix of `guard-in-an-index-spins` has left.

**How it shows.** A child that was forked beyond its `ulimit -v` calls `madvise(MADV_GUARD_INSTALL)` on a page that its parent has read of a sealed index. The call does not return. It does for an unsealed file, or without that limit.

**Cause.** By reading: `discard` (`src/agent/hooks/advice.cc`) asks for the page to go back to the kernel, which does nothing without the agent's thread. The advice then reaches the write-protected image.

**Fix.** Such a child has no descriptor with which to map the file again. So a page of a paged file loses its access in place of the guard, and `MADV_GUARD_REMOVE` makes it readable again.

**Cost.** In such a child, `mprotect` also lifts that guard, the signal has `SEGV_ACCERR`, and each guard takes two mappings.

**Test.** `test_a_child_that_cannot_evict_guards_an_index` in `test_threaded_hooks.py`.

**Open.** A tester showed that lifting: after `mprotect`, the child reads a page that it has guarded.
