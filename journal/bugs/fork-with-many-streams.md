# `fork` ended a small job that had a thread and thousands of streams

**How it showed.** A tester of the core forked once with 2,500 open `FILE`s, on a node of 64 MB. The job was ended, and the message blamed a fork behind the C library's back. It took about one stream for each 32 KB of the job's memory.

**Cause.** In the child of a program with threads, the C library resets every stream's lock before it runs any handler, and so before the child had its agent. Until then a child cannot evict, and may add only an eighth of the job's memory.

**Fix.** That loop first calls `_IO_iter_end`, which only gives null. The agent redirects it, and attaches the child there. The C libraries 2.17, 2.28 and 2.36 were seen to make that call.
A library in which the function has no room for the jump is left alone.

**Test.** `test_a_child_has_its_agent_before_it_touches_many_streams` failed before.

**Cost.** One more patch at each program's start.

| Option that lost | Why |
|---|---|
| A higher bound | It would only move the limit. |
| Redirect `_Fork` | It exists only from glibc 2.34, and the agent would have to know the C library's record of a thread. |
