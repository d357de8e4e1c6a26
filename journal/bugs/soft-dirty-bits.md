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

**Tests.** `test_soft_dirty.py`. All but its second test need a kernel with those bits, such as the guest of `tests/kernel/run.sh 6.12`.

**Cost.** Such a collector scans its whole heap each time. A job cannot reset its `VmHWM` or the kernel's referenced bits either. A batch costs two to four more reads of `pagemap`.

**The window of one batch.** At first the first clearing, a write and a look at its bit could all fall between the agent's two looks, and that look was wrong just before the process ended. A look before each move would
only have narrowed that. The agent now write-protects a batch's dirty pages, and looks once more before it moves any. A write that came first has its clearing seen, and a later one waits. Pages that stay lose that protection again.
`test_no_write_is_hidden_if_the_bits_are_first_cleared_during_an_eviction` holds the agent at its move, and failed on Debian's 6.12 without that.

That costs one more call for each run of dirty victims, on every kernel that has those bits, as Debian's do. In a program of its own, on a crowded machine with Linux 7.3, protecting and moving a single page took 18 to 46 µs, and moving alone 8 to 18 µs.
No job has been timed with it, since the kernel on which the figures are measured has no such bits.

**What is left.** Such a process is ended even if only the outside tool cared for the bits. `test_such_a_process_goes_on` is expected to fail.

**KE46, open.** A process is ended once a raw call or a tool such as CRIU clears its soft-dirty bits. An evicted page has no place for its bit. Expected to fail: `test_such_a_process_goes_on`.
