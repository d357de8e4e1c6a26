# Pinned buffer keeps huge page

**Fixed in part.** The reproducer is `pinned-buffer-keeps-huge-page`. Found by the tester of heaps. Runs that showed it: 2 of 2, control 0 of 1.

**How it showed.** 80 KB of io_uring buffers keep 40 MB of huge pages in memory, and the job is ended.

What happens: a process fills 40 MB of transparent huge pages while it fits, and registers 4 KB of each with io_uring. When the node needs the memory none of it can leave, and the job is ended: "over half of its memory is locked or pinned".

What should: only the pinned pages stay. The same program runs if it has no huge pages, as in the control, or is paged from its start.

**Cause,** from reading the code of 0.4.0: a process that fits keeps its huge pages (follow_takeover, src/agent/hooks/grant.cc:136-140, only prevents new ones). UFFDIO_MOVE must split one to move a part, and the kernel cannot split one that has a pin.

**Fix.** The hooks of `syscall` and of liburing's `io_uring_register_buffers` first split the huge pages at the buffers' ends, by `MADV_COLD` on one small page. That costs a few calls for each buffer, and the program those huge pages.

**What is left.** Pins that no hook sees, such as RDMA's, a static liburing's or those of its other functions, and huge pages that a fork shares at that moment.

**Test.** `test_a_registered_buffer_keeps_no_huge_page_whole`. For what is left, `test_a_buffer_that_no_hook_sees_ends_no_job` is expected to fail.
There a child needs the memory. A process that grew by itself beside the same pins was not ended.
