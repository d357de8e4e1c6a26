# In a mount, a look-up follows the old release to its new name

**Fixed:** [folders never move](../decisions/mounts-refuse-in-doubt.md), so no look-up is carried along. See tests/kernel/test_mount_renamings.py. What follows is the state of 0.5.0.

**`look-up-follows-the-old-release`, partly fixed.** Found by the tester of the fixes to mounts. It breaks "a new `open` gets the new content" (I4), and came with [the fix of `getcwd`](mount-gives-a-wrong-working-folder.md). No release had it.

**How it showed.** On Linux 6.12, a program works in `live`, the source gets `mv live prev`, and somebody looks at `prev`. Look-ups of `live/x` that began after that gave the old release: twice in 98 replacements under load, and up to 97 of 100 that had waited for a paused server.

**Cause.** Before Linux 6.14, the check of a cached name takes its letters when the request is read. The look-up of `prev` moves that name, so the others ask for `prev` too, and are told that their inode is right. The mount noticed only names of unequal length.

**Fix.** `Moves` gives ESTALE, once, to each thread that finds a moved folder and is older than the move's end. The kernel then looks up the name that the program gave. The first look-up is spared, since it makes the move.
Refusing only the requests that were queued before the move was rejected: a thread can stall before it queues its own.

**Cost.** On those kernels each refusal drops the name until that thread has looked again. Another's `getcwd` can give ENOENT meanwhile.

**Test.** tests/kernel/test_mount_renamings.py.

**What is left** is the same race. It can still be lost if the server is killed during it, if something is mounted below the folder, or by callers outside the mount's PID namespace, who all count as one thread.
The test's case with a PID namespace is expected to fail. One with a mount below the folder passed in its one run.
