# The daemon waited for a job's mapping lock

## How it showed

The review of 0.2.0 found two cases. A job mapped 22 GiB with `MAP_POPULATE` while its node began to page it, and the daemon stood still for 14 s.
And a small job's faults took as long as a neighbour's `mprotect` of 4 GB.

## Cause

The kernel holds a process's mapping lock for the whole of such a call. The daemon's one loop needs that lock to register a mapping, and to fill
a page of the mapping that is being changed. No call on a userfaultfd can be told not to wait.

## Fix

The agent makes these calls in slices of 32 MiB (`agent/slices.h`). The node gets the lock between two of them.

| Call | Slices |
|---|---|
| `mmap` with `MAP_POPULATE` | The mapping is filled after the hook, by `MADV_POPULATE_WRITE`, until paging starts |
| `mprotect`, and `madvise` that populates | Always. Evictions go on in between. |
| `munmap`, and `madvise` that discards | While the process is not paged, and `munmap` [later always](../decisions/written-heaps.md). Each is a hook of its own, so the node never takes a slow hook for a stopped process. |

`test_large_calls_are_made_in_slices` fails on 0.2.0. A call of 32 GiB is now a thousand calls.

A tester found two corners of that. A `munmap` that met a sealed page had already unmapped its start, so a range with a seal is not sliced
(`sealed_page_stops_whole_calls`). And memory that may only be written cannot be populated by advice, so that is left to `mmap`.

## A FUSE server inside the job

A tester of the clients ran `fuse2fs` in a job, beside a program that fitted and wrote there through a mapping. When a second job came, the daemon stopped for good. `munmap` held the lock and waited for the server, and the server for a page.
The node had begun to page the program, had given its hook half a second, and waited for the lock in `UFFDIO_REGISTER`.

It now waits for as long as a thread sleeps in that `munmap`, and the process's [reservation lapses](frozen-fork-fills-node.md) meanwhile. It cannot wait for every slow hook, since one may be stopped, or in a fault that the take-over holds.
`test_an_unmap_that_waits_for_its_server_holds_up_no_other_job` hung before. It costs 50 ms when a process that is stopped inside a hook is first paged. A raw `munmap`, or an `mmap` or `mremap` that replaces such a mapping, is not waited for.

**A second route stayed open,** as a tester of that fix found. Another thread touches a large mapping that is reserved only as it is touched, and the loop waits for the lock in `UFFDIO_UNREGISTER`. If the server is a job of the node, that is a deadlock
until the server is killed. No fix was built then: putting the touch off during every hook would hang a hook that touches such memory itself, and an unmap can begin just after any look.

## What slices left

A raw system call is not sliced, and neither is a `fork`, which the loop can meet as it reads `pagemap` for lines.

Moving the calls off the loop would cure all of it. But some twenty places act on the kernel's answer at once, and rely on no event being read in between. Each would
have to wait as an install does, and every fault would pay for waking another thread.

## A file system that hangs under the lock

A tester of operations mounted ext4 on a volume, and ran a paged job of the same node that mapped its output there while another thread synced a log. In 4 runs of 4
the daemon stopped for good within 12 s. `mmap` held the lock and waited for the journal, to set the file's atime. The journal waited for the volume, and the loop that
serves the volume waited for the lock, in `UFFDIO_WRITEPROTECT`. SIGKILL ends none of these waits. Killing the NBD client does, and fails the file system's writes.
Any other file system that hangs there stops the node for as long. `test_a_disk_that_hangs_under_mmap_stops_no_daemon` is expected to fail.

A handshake was built. The hook of `mmap` set a flag in the control page, waited until the node had no call under way, and mapped the file on the hook's own stack. While
the flag was set, the node took its calls on the userfaultfd for refused with EAGAIN, and tried again as it does during an event. It was not kept:

- It ended the tester's deadlock in 3 runs of 3. With a further thread that allocates, the daemon still hung in 2 of 3, in a probe. That ended once the probes on the process's second userfaultfd were put off too.
- It made a new deadlock, in 2 runs of 2, for a job without any volume: `strace -f` of a program with two threads. By reading, the tracer stops one thread at its `mmap`, with the flag set,
  and then faults on the other's buffer, which the node puts off until the first goes on. Ignoring a flag that stays long would bring back the first deadlock, where it stays long too.
- By reading it also leaves routes open. `UFFDIO_REGISTER` has no answer that means "later". And a page fault on a file can wait for the journal with a lock that a `fork` or `munmap` then queues for. Three runs did not show that.

Setting the atime first, by a read at the file's end, was not built: it is set again under the lock if the file was written in the same tick of the clock.

Having `mmap` set no atime at all was tried by mounting with `noatime`. The tester's job and three variants of it then ended rightly in 7 runs of 7. With one more thread that forks, the daemon still hung in 1 run of 2: a write
to the mapping waited for the journal, to set the file's mtime, and `fork` queued behind it with the lock. So the hook does not set `O_NOATIME` around its call. That would leave this route and other users' files, and could undo another thread's change of the flags.

## The fix of the whole kind

The loop no longer makes these calls itself, and one that meets the lock [stalls only its process](../decisions/stalls.md). The wait for `munmap` above has gone.
The loop's `kcmp` and some looks at `/proc` take a lock that a process has during `exec`, and now go the same way. That is a precaution, without a test: we had guessed that an `exec` which hangs as it closes a file on FUSE holds that lock, and on 6.12 and 7.3 it does not.

**KH1 and KS1, fixed.** A file system that hung under a job's `mmap` stopped the daemon for all. `test_a_disk_that_hangs_under_mmap_stops_no_daemon` shows it, and `test_stalls.py` pages other jobs and replaces the daemon beside such a job.

**KH2, fixed.** A FUSE server that ran as a job deadlocked the node, in `UFFDIO_UNREGISTER`. The test is `test_nor_does_a_touch_beside_such_an_unmap`.

**KP7, fixed.** A huge raw memory call or `fork` held up the node's other jobs. It now costs them 1 ms, or 6 ms if the kernel spins for the lock. The test is `test_the_daemon_never_sleeps_on_a_jobs_mapping_lock`.
