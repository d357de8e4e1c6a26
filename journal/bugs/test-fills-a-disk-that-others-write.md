# A test fills a disk that a node is writing to

A whole run of `.ci/run` found it. `test_a_failed_create_leaves_other_strict_volumes_their_witnesses` got ENOSPC in its own set-up.

**Cause.** `leave_free` looked at the free space, and then asked for all of it. Two nodes had their stores on that disk, and one must have taken a block in between.

**Fix.** It looks again and goes on, until no more than the wanted space is free. The test then passed 45 of 45 runs. The failure was seen only once, so that proves little.
