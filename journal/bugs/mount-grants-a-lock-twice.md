# A mount granted a lock twice

**How it showed.** Found by the tester of indexes, as `indexes/mount-grants-a-lock-twice`. After `chmod` or `touch` of the source, a second exclusive `flock` succeeded.

**Cause.** The kernel keeps locks by inode, and each status was another.

**Fix.** A file can still have two inodes, so the mount keeps these locks itself, by the source's file. They are in the ledger, and outlast a killed server. [mount-contents.md](../decisions/mount-contents.md) has the cost.

**Test.** `test_a_lock_outlasts_a_change_and_a_kill`.
