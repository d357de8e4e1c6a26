# A program that signals each of its threads waits for ever (open)

**How it shows.** A tester of the clients called `psx_syscall` of libcap 2.78 in a process of over 3 MiB. It never returned, and nothing said why.

**Cause.** That function makes a system call on every thread. It lists `/proc/self/task`, signals each, and waits for all handlers. The agent's thread blocks every signal.

No fix was built. That thread has no storage of its own for the C library, so it cannot run a program's handler. And a handler that touched an evicted page would wait for the very thread that must make room.
Leaving it out of the listing would take a hook in each way to read a folder, and that thread would then keep what the program has dropped.

**Test.** `test_each_listed_thread_takes_a_signal` is expected to fail.

**KH14, open.** libcap's `psx_syscall` waits for ever. The agent's thread blocks every signal. Expected to fail: `test_each_listed_thread_takes_a_signal`.
