# Two flags were lost from private mappings with `PROT_WRITE`

Neither reached a release. Both were found by reading, and `test_written_mappings.py` fails without each fix.

**`MAP_POPULATE`.** The kernel populates such a mapping by writing, so the program gets a copy, and may then change the file. The agent dropped the flag, as it does for
read-only files, even if the mapping stayed with the kernel. The program then saw the file's new bytes. Such a mapping is now never paged. Paging only indexes would be right too,
but the node decides after the `mmap`, and a block that goes back would lose its copy.

**`MAP_NORESERVE`.** The agent adds it, so that a job can map more than the machine has. It left it out as the mapping went back, the kernel refused, and an `mprotect` or a writer of the file ended the job.

What held: four jobs that wrote from four threads, forked and mapped anew for 35 s, while their daemons were killed once to several times a second. So did `read`, `O_DIRECT`, `process_vm_writev`,
`mlock`, `MADV_POPULATE_WRITE`, `MADV_DONTNEED` and `_Fork`, with and without an image. A wrong guess was that a pinned page comes back from an eviction writable: a file's pages are never put back.
