# Only an index is paged

**Result.** A mapped file that nobody has sealed or named stays the kernel's. The leases went, with all that served them: about 1,300 lines of `src`.
A job can no longer read such a file's old bytes, and no writer waits for a job. The cost is that such a file can pass the node's limit, of which the job is told at once.

## The problem

Up to 0.5.0 any local file was paged under a read lease. A writer waited until the mapping had gone back to the kernel. That needs a process of ours to run in time, and the kernel lets
a writer in after 45 s, and some cuts at once. So a job could [act on old bytes](../bugs/job-acts-on-old-bytes.md) before its status 125, and a process that outlived its command could
[read them after status 0](../bugs/late-process-reads-old-bytes.md). Three releases [narrowed that](unseen-changes.md), and each left a remainder.

The leases also forced the kernel to kill single processes, which let a script [commit half a result](../bugs/ended-script-commits-half-a-result.md).

## Options

| Option | Outcome |
|---|---|
| Keep the leases, and add inotify with `F_SETSIG` for cuts and a kernel timer that kills a daemon which stands still | Not built. Both kill single processes. |
| Treat every mapped file as an index | Not built. A program that maps a file which it writes, as a database does, would be ended. |
| Page only indexes | Chosen. File servers and overlays had always worked so. |

## What went

The leases and their signal, the search for a file's last byte, the private pages of unsealed files and their cache between mappings, the read-ahead for their first touch, the holder's watch on a stalled
daemon with its pulse, the look at the exit, the gate's waits in a writer's place, and the agent's wrappers that hid a lease from `open` and `truncate`. No lifeline is armed for a paged file.

## The warning

It comes in `mmap`, on the standard error of `pagelend run`, once for a job. A locale does not fit beside a full heap either, so files count only once their mappings add up to 8 MiB.
The node does not wait until the pages are resident: by then the job would be reading its disk.

## What it costs

- A large file with neither a seal nor `--index` is read by the kernel, and [passes the limit](../bugs/kernels-mappings-pass-the-limit.md).
- A file on tmpfs or an overlay is never paged. Reading its holes fills them, as in a plain run.
- A mapping goes back to the kernel only by the program's own act. The tests in which a writer raced with the program's calls went, or now use `mprotect`.

The benchmarks that mapped an unsealed index now name it. `test_other_files.py` has the tests.
