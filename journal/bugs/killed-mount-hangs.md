# A killed mount hangs

**How it showed.** Found by the tester of the fixes to mounts. On Linux 6.12, a file is touched while a read of it is under way, and both `page-mount` processes are killed. The reader should get ENOTCONN. It waits until the mount is unmounted by force.

**Cause.** A thread of the server is in `FuseConnection::drop_cache`, where the kernel waits for the page that is being read, and takes no signal. That thread keeps `/dev/fuse` open, so the kernel never ends the connection, and so never that read.

**Fix.** `Content::drop_cache` first waits, where a kill ends it, for the reads that the server has in hand.

**Cost.** Emptying the cache begins only after those reads.

**What is left.** The hang can still come if a read begins while the kernel is emptying the cache, and both processes are killed before that read is answered. That is likely for busy readers of a file that has a writer: `test_so_do_busy_readers_of_a_file_that_has_a_writer` is expected to fail. `umount -f` ends it.
Two other ways were weighed and not built. A thread with a table of descriptors and a clone of `/dev/fuse` of its own would still wait for reads that no server has taken. A third process that aborts the connection would be killed with the others.
One is left to try: a thread without the connection opens the file through the mount, and is answered without `FOPEN_KEEP_CACHE`. It needs a hidden name for each inode, and a target that can still be reached.

**Test.** `test_its_readers_get_an_error`.
