# Another's look-up fails `getcwd` long after a renaming

**Gone** with [the moves of folders](../decisions/mounts-refuse-in-doubt.md). `getcwd` in a replaced folder now [gives ENOENT](getcwd-fails-in-a-mount.md). What follows is the state of 0.5.0.

**Open.** Found by the tester of clients, on Linux 6.12. It breaks "`getcwd` gives the new name a moment later" (I10). [The fix for look-ups](look-up-follows-the-old-release.md) foresaw it, as its cost.

**How it shows.** A program works in a mount's folder, which is renamed in the source. Seven seconds later, five shells that are older than the renaming each read a file under the new name.
Meanwhile 116 of the program's 1,473 calls of `getcwd` gave ENOENT. With shells that were started after the renaming, none of 1,280 did.

**Cause.** `Moves` refuses each older thread's first look-up of the folder, however late that comes. The kernel takes the name from everybody until that thread has looked again.

**Test.** tests/kernel/test_mount_paths_after_renamings.py.
