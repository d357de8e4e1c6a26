# Huge pages that a fork had shared never left

The tester of heaps found `huge-pages-stay-after-fork`.

**How it showed.** A process wrote to the first word of each huge page while a child lived. Later none of them could be evicted, and the job was ended as "locked or pinned".

**Cause.** The kernel moves only a page that is marked as the process's alone. The agent's write to such a page did not get it that mark while it was a part of the huge one. This was on Linux 7.3.

**Fix.** If the move still fails, the agent has the kernel split the huge page by `MADV_COLD`, and tries again.

**Cost.** Two more system calls for each try at a page that is really pinned.

**Test.** `test_huge_pages_that_a_fork_has_shared_can_be_evicted`.
