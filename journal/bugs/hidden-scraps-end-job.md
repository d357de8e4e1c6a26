# Memory that lost its access in small pieces ended the job

**How it showed.** The review of 0.2.0 kept data without access in pieces of 64 KB, and the job was ended for memory that cannot leave.

**Cause.** No page without access can be evicted, and the hook for `mprotect` evicted only large ranges beforehand, and none while the job fitted.

**Fix.** Each time a process has hidden a 32nd of the job's memory, its hook reads in `smaps` how much it has without access, and tells the node. While the job's processes
together have over a quarter, every range is evicted before it loses its access. A count tells a program that hides ever more from one that hides the same pages again and again.

**Tests.** The scenarios `scraps_without_access` and `workers_keep_scraps_without_access`. The two tests of the rule that ends such a job now hide by raw calls.

**The fix was slow at first,** as a tester found. A range counted by its addresses, so hiding a large reserve read `smaps` each time, in 11 to 25 ms. It now counts by its
resident pages, and takes 0.1 ms. And a job that had once been crowded waited 0.4 s whenever it hid a locked page. Locked pages are now not awaited, others that stay only once,
and a crowded process counts again sooner. `test_hiding.py` shows both.

**Cost.** That reading of `smaps`. A job that fits, but keeps over a quarter of its memory without access, is now paged.

**Guards that nobody touched ended a job,** which 0.2.0 had run. A tester had 25,000 coroutines with a guard below each stack, in 64 MiB. The node filled both halves of a fresh page with zeros, the guard too, and such a page
[is now counted](half-pages.md) for as long as a half stays. So a fresh page is first cut in two if its other half lies in a mapping of its own of up to 64 KB. The scenario `blocks_lie_between_untouched_guards` failed before.
It costs a question to the kernel for each first touch of a single page, and some 300 bytes of tables for each cut.

Cutting at every edge of a mapping was built first. But `malloc` opens a thread's reserve by 4 KB at a time, and each half was then charged as a page: `test_a_reserve_that_is_opened_bit_by_bit_keeps_whole_pages` failed.
So a job that opens every second 4 KB of a long reserve was still ended. We thought that at its first touch such a page looks the same as one of `malloc`'s.
The cut also misses pages that were first touched while the process fitted: 5,000 such blocks with guards ended a job of 32 MiB. Reading `smaps` is slow with that many mappings, so 20,000 took over two minutes, against 18 s in 0.2.0.
Each guard takes two mappings, so under the usual `vm.max_map_count` only a job of under 512 MiB can be ended by them.

A page whose other half is a region of `MADV_GUARD_INSTALL` cannot be filled whole, so it stays resident outside the limit, as in 0.2.0.
The cut does not reach it, since such a guard makes no mapping, and shows only when the fill has already put the other half in place.

**What is left.** A page of which one half has lost its access and the other is then used cannot leave, so a job that hides much in pieces of 4 or 12 KB is still ended. The hook
at first waited 0.25 s for each such page, which a tester of scouts saw as a hang. It now awaits whole pages only, for which there is no test.

No hook sees a raw `mprotect`, and under a program's own seccomp filter the hook opens no file. Such jobs are still ended.

**The cut has a bug of its own,** which a tester of it found. A guard that moves page by page with the data leaves every page cut, so the memory counts twice, and a job was ended at 3.4 GB on a node of 64 MiB.
The cut was kept, since pools of stacks with guards are more common. That case has no test.

**KE21, partly fixed.** A job under 512 MiB with many 4 KB guards was ended, and 0.2.0 ran some of them. But `malloc`'s page lies between two long mappings. So a fresh page is now cut if either of its halves lies in a short one, for one more question to the kernel at such an edge.
`test_every_second_half_of_a_reserve_is_opened` failed before. A guard that comes after its page's first touch still keeps that page. Expected to fail: `test_every_second_half_of_touched_memory_is_hidden`.

**KE22, open.** A guard that moves with the data ended a job at 3.4 GB. Cut pages count twice. Try joining them again. Expected to fail: `test_a_guard_that_moves_with_the_data_takes_no_memory`, which shows the double count. The end itself takes too long for a test.

**KE23, open.** Memory that a raw `mprotect`, or one under an own filter, has hidden cannot leave, and ends the job. Pages without access cannot be moved. Expected to fail: `test_a_script[hides_its_heap_by_raw_calls]`.

**KP20, gone.** A page beside a `MADV_GUARD_INSTALL` guard stayed resident, outside the limit. That advice is [now refused](fill-erases-a-guard.md).
