# Sealing an index on some FUSE file systems ended its jobs

Found by a tester of operations, on unionfs-fuse. Each job that paged the sealed file was ended with "the file has changed, or its disk failed".

**Cause.** A real node reads files with `O_DIRECT`, and did without only if the open failed. Such a server accepts the flag, passes it on, and then reads into a buffer
that is not aligned, which gives EINVAL. No test saw it: a local cluster uses no direct I/O, and the one real node that read through FUSE could not open the file itself.

**Fix.** The node never asks FUSE for direct I/O. It drops what it has read from the kernel's cache, as on other file systems without it.
`test_a_real_node_pages_a_sealed_file_whose_server_fails_direct_reads` shows it.

**Cost.** One more copy of each page that is read through FUSE.

**That fix left the kernel's read-ahead in its cache,** since the node drops only the range that it has asked for. A tester of the fix read 32 KiB at random places through bindfs. The server read 438 MiB where it had read 233,
and 203 MiB stayed in the cache, beside a node of 64. Before each read through the cache, the node now asks for exactly that range with `POSIX_FADV_WILLNEED`, so the read starts no read-ahead. The same run reads 233 MiB and leaves none.
`test_a_real_node_leaves_no_read_ahead_of_fuse_in_the_kernels_cache` fails without that. It costs a system call for each 128 KiB. A server that bypasses the cache, as with `direct_io`, may be asked twice, which was not measured.

`POSIX_FADV_RANDOM` was not used. Where root cannot open the file, the node reads through the job's own descriptor, and would take the job's read-ahead too.

**Rejected.** A trial read at the open: whether the server's buffer is aligned can differ from one read to the next.
