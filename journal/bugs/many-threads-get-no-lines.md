# bwa with 64 threads got no lines

**How it showed.** `bwa mem -t64` ran on pages in 3 of 4 runs, and its report blamed a seccomp filter or a limit on its addresses. With 32 threads it had got lines. The bytes were right.

**Cause.** A hook lists the range that it is about to change, so that nothing is mapped there for lines meanwhile. The list had 16 places, and the agent refused all lines while a hook
had found none. Threads that grow their arenas wait in `mprotect` for an eviction, so most of 64 can be there at once. The node took any refusal as final.

**Wrong guess.** The first run had lost its daemon, so the takeover was suspected. It happened without one too.

**Fix.** The list has 512 places, which take 8 KB. The node asks again after a refusal, at pauses that double up to five minutes. That also covers a limit that is lifted, a handler that
was set at that moment, and a range that the agent read half written. Asking again would not do alone: a program whose threads are always in hooks would always be refused.

**Tests.** `probes_while_many_threads_unmap` in `test_lines.py`, and `test_lines_come_once_the_agent_no_longer_refuses`. Each waited in vain for 60 s before.
