# Pins on a hung server stop every mount

**Open.** Found by the tester of indexes, as `pins-on-a-hung-server-stop-every-mount`. A hung server with 16 pinned files stops all mounts of the pinning node, with no reader on that server.

**Cause.** Each pin's look at its file takes one of root's 16 threads. [A hung server's readers](bug-hung-server-stops-every-mount.md) use up the same pool, and only they have a test.
