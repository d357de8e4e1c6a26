# A process with several threads is ended if the agent can start no more

**Open.** It gives no wrong answer. It is what remains of [a wrong one](malloc-takes-a-descriptor.md).

**How it shows.** A process with several threads is at its `ulimit -u` or its cgroup's `pids.max`. It then maps an index, or reads one by a descriptor that it has not opened itself, or reads on after a restart of the daemon. Its job is ended with status 125.
The same holds for a forked child that could not be attached and has started threads, and under a seccomp filter for a file that the process may no longer open by itself.

**Cause.** The agent needs a socket then. In the program's table that would take the lowest free number, on which another thread may count, so it is made on a thread with a table of its own. 0.5.0 used the program's table when that failed.

**What would fix it.** A thread that is kept from the first `pthread_create` on. It would count against those same limits for every program with threads.

**Test.** `test_a_reader_at_its_limit_of_threads_goes_on`, which is expected to fail.
