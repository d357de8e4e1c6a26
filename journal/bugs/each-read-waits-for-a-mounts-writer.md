# Each read of a mount waits for the writer

Found by the tester of the fixes for mounts and preloads. It came with the fix of [touch-fails-a-mounts-readers](touch-fails-a-mounts-readers.md), and is not in 0.4.0.

**How it showed.** While a writer kept an unsealed local file open, 24 threads needed 13.7 s to get one EIO each. That used to take 26 ms.

**Cause.** Each request waits 250 ms for the writer to leave, and they do so one after the other. Emptying the kernel's cache waits for them all.

**Fix.** All readers together wait once for each writer.

**Test.** `test_not_every_read_of_a_mount_waits_for_the_writer`.
