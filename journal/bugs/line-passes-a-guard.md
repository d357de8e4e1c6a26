# Guards in a paged file did not hold

**Gone.** A job [can make no such guard](fill-erases-a-guard.md) any more, and the tests went with that.

The tester of scouts and lines found `line-passes-a-guard`, and the tester of heaps `guard-in-an-index-spins` and `give-back-drops-guards`.

**How it showed.** `MADV_GUARD_INSTALL` in a mapped index spun for ever. In another paged file a redirected load read through the guard, and `mprotect` made all guards vanish.

**Cause.** The guard was put into the file's stand-in. The kernel cannot place one in a write-protected image. The node took it for a discard, after which a file's page still has content. And a file goes back by a new mapping.

**Fix.** The guarded pages go back to the kernel first, and just those. Sending back the whole mapping was tried, and left a file of 96 MiB outside a node of 32.

**Cost.** Two more mappings for each guard. Its pages stay with the kernel once it has been removed.

**Tests.** `test_a_guard_in_a_paged_file_is_placed_and_stays`, and the scenario `reads_what_it_has_guarded_in_a_file`. On 0.4.0 they hang or fail.
