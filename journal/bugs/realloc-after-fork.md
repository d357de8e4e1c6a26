# `realloc` after a fork or a restart ended the process

First found by the review of 0.2.0.

**How it showed.** From Linux 6.17, `malloc`, `fork`, `realloc` ended with "the kernel has moved only a part of its memory". Two more cases
came out while the test was written: a move to a fixed address failed with EFAULT, and one with `MREMAP_DONTUNMAP` left wrong bytes.

**Cause.** Watching a part of a buffer makes it several of the kernel's mappings. The agent found their ends by trying to move a range, and
halving it on EFAULT. Since 6.17 the kernel moves several mappings at once, and can fail after it has moved some. Moving those again
fails, or with `MREMAP_DONTUNMAP` moves the empty memory over the content.

**Fix.** No move is ever asked for across two mappings. The agent finds their ends by asking to grow a range to the size of all addresses
where it is, which changes nothing and fails differently for a range that spans two.

**Test.** `test_a_mapping_that_a_fork_has_split_is_moved_whole` in `test_grants.py`. All three cases fail on 0.2.0, on a kernel that new.

**What that fix missed.** A tester of shared images found that a move of two mappings to a fixed address, which Linux allows from 6.17, failed with EFAULT if the
program itself had split them. The kernel refuses it under a userfaultfd. Any attached process now makes such a move in pieces: see the scenario `moves_two_mappings_at_once`.
A range with a hole in it still gets EFAULT, as on older kernels. A tester of the core got EFAULT for memory of which the node had let only a part be locked. A refused lock now
counts as a split: see `grows_what_it_has_locked_in_pieces`.

**Cost.** One or two more system calls for each `mremap` in a process that has split mappings, and one for each piece.

**Rejected.** Counting a page that is no longer mapped as moved. With `MREMAP_DONTUNMAP` it is still mapped.

A tester found that moving in pieces had broken two moves. A ring of perf's or aio's passed for several mappings, since it may never grow, and its move gave EINVAL. And a move that met a sealed
page ended the process halfway. Both now go to the kernel whole (`moves_a_mapping_that_may_not_grow`, `sealed_page_stops_whole_calls`).
