# Guards through io_uring

**Result.** Each io_uring ring is made disabled, restricted and then enabled, so that no advice can pass the agent through it.

## Problem

`IORING_OP_MADVISE` runs `madvise` on a kernel worker, past the [seccomp filter](unreported-changes.md).
A guard that is installed and removed in that way left an evicted page its content, where a plain run
reads zeros. Every scenario of `tests/jobs/ring_programs.cc` that checks this failed, for root and for an
ordinary user.

## Options

Those without a figure were judged from the kernel's source or by a probe, and not built.

| Option | Result |
|---|---|
| Linux 7.0's restrictions or BPF filter for a task | Our 7.3 kernel has neither. `IORING_REGISTER_QUERY` counts 36 registrations, and the filter would be number 37. Both requests give EINVAL even where the source gives EACCES. They would also need `no_new_privs` in each thread before its first ring, and before 7.2 `exec` could drop them. |
| A write-protect marker on each evicted page, which a guard wipes | No call replaces a page by a marker, or a marker by a page, only if it is unchanged. A guard in either gap is missed. It cannot end the job either, since it leaves no trace, and ordinary I/O keeps the same workers busy. |
| `mlock` during those gaps | A raw `MADV_DONTNEED` would then fail now and then. |
| Read each request, on a seccomp notification for `io_uring_enter` | Two context switches for each submission, and a ring that the kernel polls needs no call. |
| Trap `io_uring_setup` with SIGSYS | It kills a thread that blocks signals, and any child without the agent. An ordinary user has no filter yet when most rings are made. |
| Have the agent's thread make the ring, on a notification | As late, and the kernel ties a ring to the thread that makes or enables it. |
| Refuse all rings | fio and the like would stop working. |
| **Make each ring disabled, restrict it, and enable it** | Chosen. It needs no privilege, is older than guards, and has no race. |

The price is that a restriction names an operation and not its argument, so all advice is refused.

## Seeing each ring made

| Maker | How |
|---|---|
| The C library's `syscall` | It was hooked already. |
| A shared liburing, even one loaded later | Four of its functions are wrapped. Tried with 2.3 and 2.14. |
| liburing inside the program | The scan for raw memory calls finds `mov $425, %eax` too, and the agent diverts the code from there to the `syscall`. We first hoped that the two are adjacent, but 2.3 and 2.14 both have moves between them. The scan no longer stops at its first find. |
| Anybody else | The filter answers ENOSYS. It knows the agent's requests by a misaligned address, since liburing passes on nothing else that we could mark. |

An ordinary user's filter comes late, so the agent then looks through the process's descriptors and
mappings, and ends the job if it does not know a ring. Another thread may be halfway through making one,
and waiting for the very eviction that the agent holds up. So the agent restricts a disabled ring itself
instead of waiting.

**Left open then**, and [narrowed since](raw-races.md#guards-through-io_uring): a ring that a hidden instruction makes before that filter, in the program's own memory
and without a descriptor, shows nowhere. Refusing to enter registered rings would stop most of those, and
also every honest program that registers its ring. A ring cannot be sent over a socket, but `pidfd_getfd`
can fetch one from outside the job.

## Other operations

No other operation changes a mapping. Some pin memory: fixed buffers, rings in the program's memory and
rings of provided buffers. The last two stayed right through evictions, as fixed buffers do, since a pinned
page cannot be moved. Without moves, 42dba82 evicted a ring of provided buffers, since `VmPin` does not count it.

## Cost

Old and new alternately, on the otherwise idle machine. Medians, with ranges:

| | Runs | 42dba82 | With restrictions |
|---|---|---|---|
| Starting `true` as root | 100 | 7.1 ms (6.4 to 9.1) | 6.6 ms (5.9 to 7.8) |
| As an ordinary user | 100 | 8.2 ms (7.5 to 9.5) | 7.4 ms (6.4 to 8.5) |
| A system call of `dd bs=1` | 7 of 2 million each | 205 ns (203 to 211) | 210 ns (205 to 220) |
| Making a ring | 7 of 300 each | 16 µs (15 to 20) | 24 µs (24 to 29) |
| Submitting a request that does nothing | 7 of a million each | 322 ns (319 to 333) | 327 ns (319 to 339) |

Nothing in the change makes a start quicker, so the first two rows show only that its cost is within the noise.
