# `mlockall` spent a job's allowance on the agent's data

`mlockall-locks-the-agents-data` was found by a chance failure of `test_mlockall_keeps_what_is_mapped` in CI.

**How it showed.** In a job of 32 MiB, a mapping of 64 KiB was evicted after `mlockall`, in 56 of 468 runs. The report said that more than an eighth had been asked for.

**Cause.** `lock_current` (`src/agent/hooks/locked_memory.cc`) locked the agent's zeroed data too, which had grown from 2.5 to 3 MB of the 4 MiB that such a job may lock.
What else found room depended on the random addresses. We first suspected the errands, but that program has one thread.

**Fix.** It leaves that data out, which is never paged anyway. None of 384 runs then failed.

**Cost.** None.

**Test.** `test_mlockall_spends_nothing_on_the_agents_data` in `test_late_locks_and_low_limits.py`.
