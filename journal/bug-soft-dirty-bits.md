# A collector freed live objects, since evicted pages looked unwritten

**How it showed.** A tester of the core ran a program with Debian's libgc in incremental mode, on Debian's 6.12. When it was paged, about 370 of 400 objects
were wrong, with status 0.

**Cause.** The collector clears the kernel's soft-dirty bits through `/proc/self/clear_refs`, and later scans only the pages that have them
again. Swap keeps that bit. Moving a page out leaves an empty entry, which has none.

**Fix.** In a job, a descriptor of `clear_refs` from `open` or `fopen` leads to `/dev/null`. A mapping whose bits have never been cleared shows all its
pages as written, which is a safe answer.

| Option that lost | Why |
|---|---|
| Refuse the `open` | libgc has another way then, but other programs would fail. |
| Drop only a `write` of `4` | No hook sees the writes of stdio. |
| Put the bits into what is read from `pagemap` | The same, and the node would have to know when they were cleared. |

**Tests.** `test_soft_dirty.py`. Its first test needs a kernel with those bits, such as the guest of `tests/kernel/run.sh 6.12`.

**Cost.** Such a collector scans its whole heap each time. A job cannot reset its `VmHWM` or the kernel's referenced bits either.

**What is left.** A raw `open`, or a tool outside the job such as CRIU, still clears the bits. `test_nor_can_it_through_a_raw_open` shows that such an `open`
reaches the file, and is expected to fail.
