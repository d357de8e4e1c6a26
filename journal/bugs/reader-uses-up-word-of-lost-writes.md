# A reader used up the word of lost writes

**How it showed.** The tester of volumes found it, as `reader-uses-up-word-of-lost-writes`. It is KW5. After a daemon's crash, `qemu-io -c read` took the one EIO in silence, and the writer's FLUSH then confirmed writes that were gone.

**Cause.** Any connection's FLUSH counted as the telling. NBD has no identity of a client, so [five mendings of that rule](flush-after-daemon-death.md) could not make it sound.

**Fix.** [Answered writes now outlive their daemon](../decisions/unsaved-writes.md). Where they are missing all the same, as after a crash of 0.4.0, each connection is told until `accept-loss`.

**Test.** `test_a_write_outlives_its_daemon_whoever_connects_first` fails without the fix.
