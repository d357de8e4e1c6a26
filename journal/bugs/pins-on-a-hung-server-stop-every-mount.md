# Pins on a hung server stop every mount

`pins-on-a-hung-server-stop-every-mount` was found by the tester of indexes. A hung server with 16 pinned files stops all mounts of the pinning node, with no reader on that server.

**Cause.** Each pin's look at its file takes one of root's 16 threads. [A hung server's readers](hung-server-stops-every-mount.md) use up the same pool.

**Fix.** A pin's look counts against the device of its last index. See [waits-for-file-systems.md](../decisions/waits-for-file-systems.md).

**Test.** `test_its_pins_stop_no_mount_and_no_other_pin`.
