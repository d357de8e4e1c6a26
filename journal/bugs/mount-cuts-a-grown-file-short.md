# A mount cuts a grown file short

**How it showed.** Found by the tester of the fixes to mounts. A file of a mount is bound elsewhere, as into a container, and its source is then rewritten with more bytes. `busybox cat` gives only as many as it had before, with status 0, and does so until something asks for the file's status. 0.4.0 gave ESTALE.

**Cause.** A bound file gets no look-up, and `sendfile` asks for no attributes. `FuseConnection::extend` is to tell the kernel the new size by a store of no bytes, but that does not move it.

**Fix.** The kernel moves the size only for a store of at least one byte. So one is stored at the file's end, before the inode's first opening, when nobody reads its cache. The cache is emptied before, since a pipe may hold an old page, and after, since that byte is not the file's.

**Cost.** Three more system calls for a first opening that keeps no cache. Not timed.

**Test.** `test_sendfile_gives_all_of_a_file_that_has_grown`.
