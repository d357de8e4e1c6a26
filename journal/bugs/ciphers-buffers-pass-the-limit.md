# The scratch's cipher takes memory that nobody is charged for

Repeating `test_job_node_and_scouts_stay_within_the_limit` on a busy machine found it. In one run of ten the daemon had 4,476 KiB of its own, where the test allows 3,584.

**Cause.** Since [the scratch is encrypted](locked-secrets-reach-the-store.md), each of the disk's threads took a buffer of 256 KiB for a write. A simulated disk has four threads, and a real one 32.

**Fix.** One write at a time has 128 KiB, and the others 32 KiB. That makes at most 1.1 MiB, where it was 8. Writes to a real disk are shorter, which was not timed.
One buffer under a lock was not built, since all writes would wait for the slowest.
