# Kernel takes pinned pages unnoticed

`kernel-takes-pinned-pages-unnoticed` was found by the tester of indexes. Runs that showed it: 3 of 3, control 0 of 3.

**How it showed.** When a lender's kernel takes the pages of a pinned index, they are not loaded again. `status` goes on calling all of it pinned, and `preload` exits with 0 at once.

Hosted pages are marked MADV_FREE, so the kernel takes them if a program needs memory while the daemon is late (docs/site.md). Here MADV_PAGEOUT has it do so. The next job reads that part from its disk.

It should be loaded again, and `preload` should return only when all is in memory.

**Cause,** from reading the code of 0.4.0: a lender never learns of that loss (src/core/lender/hosted_pages.h:17, src/core/memory/dense_arena.cc:107). Only a reader's check finds it, and neither a pin nor a preload fetches anything.

**Fix.** Each second a holder looks at about 128 of its runs for the zeros that the kernel leaves. Once it finds any, it goes through all of them, and drops those that are wiped. The pinning node hears of that as of any loss. `mincore` would miss pages that have been read or moved since. Leaving pinned pages unmarked would break the promise that a lender's own programs come first.

**Cost.** About 8,000 cache lines are read each second on a holder.

**What is left.** A `preload` in the second after the loss still counts those pages. A loss of a small part is found later: one in a thousand runs takes about 8 s.

**Test.** `test_pinned_pages_that_a_kernel_takes_are_loaded_again`. For what is left, `test_a_preload_loads_what_a_kernel_has_just_taken` is expected to fail.
