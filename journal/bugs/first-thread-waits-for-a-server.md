# A program's first thread waits for a hung FUSE server

**Open.** Found by the tester of the fixes for reads of indexes, whose own test hung by it.

**How it shows.** A job has a file open on FUSE, and the server stops. Its first `pthread_create` then waits until the server goes on, though it uses no file.

**Cause.** The agent starts its own thread there. That takes a copy of the table of descriptors and empties it by `close_range`, and FUSE answers each close with a flush. The kernel's stack showed it in `fuse_flush`.

No fix has been built. A new table always starts as a copy of the first 64 descriptors. Leaving the server's file open in it would keep the program's locks, and another thread that closed it would only wait in the agent's place, with the later descriptors still open.
Not attaching at the first thread would bring back [lost output](malloc-takes-a-descriptor.md).

**Test.** `test_a_thread_starts_beside_a_hung_servers_file` is expected to fail in a job.
