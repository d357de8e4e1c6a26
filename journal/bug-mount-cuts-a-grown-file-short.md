# A mount cuts a grown file short

**How it showed.** Found by the tester of the fixes to mounts. A file of a mount is bound elsewhere, as into a container, and its source is then rewritten with more bytes. `busybox cat` gives only as many as it had before, with status 0, and does so until something asks for the file's status. 0.4.0 gave ESTALE.

**Cause.** A bound file gets no look-up, and `sendfile` asks for no attributes. `FuseConnection::extend` is to tell the kernel the new size by a store of no bytes, but that does not move it.

**Fix.** None yet.

**Test.** `test_sendfile_gives_all_of_a_file_that_has_grown`.
