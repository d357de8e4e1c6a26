# Kernels mappings pass the limit

Found by reading the manual and journal of 0.4.0 against its promises.

**KP2, open.** An unsealed file is outside the limit for a program with raw calls, and on NFS, FUSE or an overlay. It is left to the kernel, and nothing trims it. Expected to fail: `test_a_script[reads_a_file_beside_raw_calls]`.

**KP3, [now an ended job](large-copy-ends-job.md) for an index.** Written parts of a private file mapping, or a writable one with `MAP_POPULATE`, pass the limit: 21 MiB over 16. Such pages cannot be moved out. See [checking-indexes](../decisions/checking-indexes.md).

**KP4, likewise.** `mprotect`, `mremap`, `mseal`, `MADV_FREE` or a raw `mlock` sends a paged file out of the limit for good. A file never comes back. See [bug-file-takes-advice-for-heap](file-takes-advice-for-heap.md), [bug-lock-unpages-file](lock-unpages-file.md).

**KP5, open.** A file that fitted, and is first read late, is an excess: 67 MiB on a node of 128. Its charge falls after 10 s. Expected to fail: `test_a_file_that_fitted_is_first_read_on_a_full_node`. See [decide-in-mmap](../decisions/decide-in-mmap.md).

**KP28, open.** In `restarts-meddlers`, a node of 24 MiB was 17 MB over. It is KP4, and has that test. In the round `meddlers`, a node was 20 MB over while a meddler's report had that excess, and said that its index "went back to the kernel: the program changed its mapping or its limits". It takes no restart.
