# A mount gives a half-written file

Found by the tester of the fixes for mounts and preloads. It came with the fix of [touch-fails-a-mounts-readers](touch-fails-a-mounts-readers.md). 0.4.0 gives EIO.

**How it showed.** A program has read the start of a server's unsealed index through a mount. Another rewrites the index in place, with a release that starts alike. The reader overtakes the writer, and gets new bytes, then old ones, and no error. It shows on NFS and on FUSE, but not on a local disk.

**Cause.** `Content::admit` takes a settled file for one whose writer has left. A server's file settles after one tick of its clock, since no writer shows there.

**Fix.** Only a file system that shows every writer gets the rule for `touch`. So on a server, `touch` of an unsealed file gives EIO for its unread parts, as in 0.4.0. Equal atime and mtime would not prove a `touch`, since a read in the tick of a write gives those too.

**Test.** `test_a_mount_gives_no_half_written_file_of_a_server`, and `tests/kernel/test_nfs_mount_rewrites.py`.
