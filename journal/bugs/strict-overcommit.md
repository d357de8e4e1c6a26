# Under `vm.overcommit_memory=2`, memory escaped the limit

Found by the review of 0.2.0.

**How it showed.** A node of 64 MiB held 101 MiB, and evicted nothing.

**Cause.** A takeover finds the memory that it may page by the flag that `MAP_NORESERVE` leaves, and a strict kernel never sets that.

**Fix.** On such a machine a process is taken over as soon as it is attached, and its hooks name each mapping from then on.

**Test.** `test_a_strict_kernel_lets_no_memory_escape` in `tests/kernel/test_paging.py`.

**Cost.** There, a job that fits is paged too, and pays a fault for its first touches. What a process has mapped before it is attached is
still left to the kernel, and is charged to the job if it grows large.

**KP34, open.** Under `vm.overcommit_memory=2`, what a process maps before it attaches is never paged. Large requests fail. The mark of `MAP_NORESERVE` is missing. Expected to fail: `test_a_job_maps_more_than_a_strict_kernel_commits`, in the guest, for the large request.
