# Sealing an index on some FUSE file systems ended its jobs

Found by a tester of operations, on unionfs-fuse. Each job that paged the sealed file was ended with "the file has changed, or its disk failed".

**Cause.** A real node reads files with `O_DIRECT`, and did without only if the open failed. Such a server accepts the flag, passes it on, and then reads into a buffer
that is not aligned, which gives EINVAL. No test saw it: a local cluster uses no direct I/O, and the one real node that read through FUSE could not open the file itself.

**Fix.** The node never asks FUSE for direct I/O. It drops what it has read from the kernel's cache, as on other file systems without it.
`test_a_real_node_pages_a_sealed_file_whose_server_fails_direct_reads` shows it.

**Cost.** One more copy of each page that is read through FUSE.

**That fix left the kernel's read-ahead in its cache,** since the node drops only the range that it has asked for. A tester of the fix read 32 KiB at random places through bindfs. The server read 438 MiB where it had read 233,
and 203 MiB stayed in the cache, beside a node of 64. The node now turns read-ahead off on its descriptor, with `POSIX_FADV_RANDOM`. The same run reads 233 MiB and leaves none.
`test_a_real_node_leaves_no_read_ahead_of_fuse_in_the_kernels_cache` fails without that. Where root cannot open the file, that descriptor is one that the agent has opened. If the program uses record locks it is
the program's own, whose short reads then get no read-ahead either.

**The first fix of that** asked for each range with `POSIX_FADV_WILLNEED`, in the belief that the descriptor was always the program's there. A tester of volumes saw a server with `direct_io` read everything twice, since its reads bypass the cache.
`test_a_real_node_reads_once_from_a_server_that_bypasses_the_cache` guards against that.

**Rejected.** A trial read at the open: whether the server's buffer is aligned can differ from one read to the next.
