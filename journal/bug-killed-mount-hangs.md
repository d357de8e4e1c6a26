# A killed mount hangs

**How it showed.** Found by the tester of the fixes to mounts. On Linux 6.12, a file is touched while a read of it is under way, and both `page-mount` processes are killed. The reader should get ENOTCONN. It waits until the mount is unmounted by force.

**Cause.** A thread of the server is in `FuseConnection::drop_cache`, where the kernel waits for the page that is being read, and takes no signal. That thread keeps `/dev/fuse` open, so the kernel never ends the connection, and so never that read.

**Fix.** None yet.

**Test.** `test_its_readers_get_an_error`.
