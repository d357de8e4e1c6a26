# A heap that is mapped from /dev/zero is not paged (open)

`dev-zero-is-not-paged` was found by the tester of the promises, by reading. It breaks M1 and M2.

**How it shows.** A program maps 200 MiB of `/dev/zero` with `MAP_PRIVATE`, and fills it. All stays resident on a node of 32 MiB, and the job is told so at its end.
The manual says that private anonymous memory is paged, and with `MAP_ANONYMOUS` it is.

**Cause.** `is_pageable` (`src/agent/hooks/mappings.cc`) goes by that flag alone. The hook could map anonymous memory in place of that device.

**Test.** `test_anonymous_memory_stays_within_the_limit` in `test_zero_device.py`.
