# Opening an index waited for the lock manager

**Found** by the tester of NFS, as `index-waits-for-lock-manager`. It hung for a server's grace period.

**Cause.** The agent asked F_OFD_GETLK before it opened a twin of the file.

**Fix.** It opens no twin. For a mapping past a server's file's end, it looks in `/proc/locks`.

**Cost.** None that was measured.

**Test.** The project has none. The reproducer is right.
