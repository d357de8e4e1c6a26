# A collector freed live objects, since evicted pages looked unwritten

**How it showed.** A tester of the core ran a program with Debian's libgc in incremental mode, on Debian's 6.12. When it was paged, about 370 of 400 objects
were wrong, with status 0.

**Cause.** The collector clears the kernel's soft-dirty bits through `/proc/self/clear_refs`, and later scans only the pages that have them
again. Swap keeps that bit. Moving a page out leaves an empty entry, which has none.

**Fix.** In a job, a descriptor of `clear_refs` from `open`, `fopen` or `syscall` leads to `/dev/null`. A mapping whose bits have never been cleared shows all its
pages as written, which is a safe answer.

A raw `open`, or a tool outside the job such as CRIU, still clears the bits, and nothing can keep them right then. For an empty entry the kernel shows only the mapping's own
flag, which only a new mapping gets, and the markers that a userfaultfd can leave have no such bit. So the agent looks at a page that is never written, before and after each
batch with dirty pages. If that has lost its bit, it ends the process with a message. The kernel's swap keeps the bits, so `--swap` serves such a program.

| Option that lost | Why |
|---|---|
| Refuse the `open` | libgc has another way then, but other programs would fail. |
| Drop only a `write` of `4` | No hook sees the writes of stdio. |
| Keep dirty pages resident once the bits are cleared | The job would be ended all the same, later and with a message that names no cause. |
| Put the bits into what is read from `pagemap` | The same, and the node would have to know when they were cleared. |

**Tests.** `test_soft_dirty.py`. Its first and last tests need a kernel with those bits, such as the guest of `tests/kernel/run.sh 6.12`.

**Cost.** Such a collector scans its whole heap each time. A job cannot reset its `VmHWM` or the kernel's referenced bits either. A batch costs two to four more reads of `pagemap`.

**What is left.** Such a process is ended even if only the outside tool cared for the bits. And if the first clearing, a write and a look at its bit all fall within one batch,
that look is wrong just before the process ends.
