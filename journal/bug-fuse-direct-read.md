# Sealing an index on some FUSE file systems ended its jobs

Found by a tester of operations, on unionfs-fuse. Each job that paged the sealed file was ended with "the file has changed, or its disk failed".

**Cause.** A real node reads files with `O_DIRECT`, and did without only if the open failed. Such a server accepts the flag, passes it on, and then reads into a buffer
that is not aligned, which gives EINVAL. No test saw it: a local cluster uses no direct I/O, and the one real node that read through FUSE could not open the file itself.

**Fix.** The node never asks FUSE for direct I/O. It drops what it has read from the kernel's cache, as on other file systems without it.
`test_a_real_node_pages_a_sealed_file_whose_server_fails_direct_reads` shows it.

**Cost.** One more copy of each page that is read through FUSE, and the kernel's own read-ahead. That was not measured.

**Rejected.** A trial read at the open: whether the server's buffer is aligned can differ from one read to the next.
