# `fork` ends a small job that has a thread and thousands of streams (open)

**How it shows.** A tester of the core forked once with 2,500 open `FILE`s, on a node of 64 MB. The job was ended, and the message blamed a fork behind the C library's back. It takes about one stream for each 32 KB of the job's memory.

**Cause.** In the child of a program with threads, the C library resets every stream's lock before it runs any handler, and so before the child has its agent. Until then the child cannot evict, and may add only an eighth of the job's memory.

No fix has been tried. A higher bound would only move the limit. The agent would have to start inside the C library's `fork`.
`test_a_child_may_touch_many_streams_before_its_agent_starts` is expected to fail.
