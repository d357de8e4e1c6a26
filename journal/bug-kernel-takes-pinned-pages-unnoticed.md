# Kernel takes pinned pages unnoticed

**Open.** Found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** When a lender's kernel takes the pages of a pinned index, they are not loaded again. `status` goes on calling all of it pinned, and `preload` exits with 0 at once.

Hosted pages are marked MADV_FREE, so the kernel takes them if a program needs memory while the daemon is late (docs/site.md). Here MADV_PAGEOUT has it do so. The next job reads that part from its disk.

It should be loaded again, and `preload` should return only when all is in memory.

**Cause,** from reading the code of 0.4.0: a lender never learns of that loss (src/core/lender/hosted_pages.h:17, src/core/memory/dense_arena.cc:107). Only a reader's check finds it, and neither a pin nor a preload fetches anything.

**A possible fix,** not yet tried: leave pinned pages unmarked, or have lenders look over them by `mincore` and drop the runs that have gone.

**Test.** `tests/bugs/indexes/kernel-takes-pinned-pages-unnoticed.py` is expected to fail.
