# The last wrong bytes behind the agent's back

**Result.** Five ways in which a raw system call could give wrong bytes were closed, mostly by refusing the call or ending the job.

**Partly replaced** by [decide-in-mmap](decide-in-mmap.md): the daemon no longer stops threads.

## Problem

`docs/jobs.md` listed four kinds of wrong bytes that a `syscall` instruction could cause, and reading the code
for them found a fifth. [An earlier file](unreported-changes.md) says how each was first met. Options without a
figure were judged from the kernel's source, and not built.

## A raw unmap as a file goes back to the kernel

The agent maps the file over its stand-in, and no call replaces a range only if it is unchanged.

| Option | Result |
|---|---|
| Notice it afterwards, by cutting the range at random (b0467c2) | The call has returned by then, and an exact guess passes unseen. |
| Leave the raw call's event unread until the agent is done | That holds the caller, but a second thread can map the freed addresses without any event. |
| Refuse raw calls on a window of addresses that holds all paged files | It brings `no_new_privs`, outlasts `exec`, and rules out taking a mapping over where it is. |
| Stop the threads by a signal | Programs block signals, and `SIGSTOP` stops the agent and shows in the parent. |
| **The daemon stops them by `ptrace`** | Chosen. It has `CAP_SYS_PTRACE` already, for fork events. The cut and its bookkeeping are gone. |

A thread need not stop: once interrupted it cannot return to the program, so it is enough that it is in no call
that changes mappings. One that retries a fault inside `read` never stops, and counts as held once it has run for
10 ms. A stop makes `epoll_wait` fail with EINTR, so the tracer turns that into a restart. The price is that a
process under a debugger cannot be held, and its job is ended.

## A raw change that overtakes a fork

We had failed to bring this about in 5,200 forks. It is easy: a fork waits for each userfaultfd in turn, so a test
with one of its own on a low page delays the node's event at will.

| Option | Result |
|---|---|
| Apply the fork first | It is wrong if the change was in order, and for a discard the child shows no difference. |
| End the job whenever the order is in doubt | An allocator's background thread would end jobs that never look at that memory. |
| **Take the doubtful range out of the child's tables, and end the job if the child faults there** | Chosen. |

The fork gate tells when to doubt: a fork marks it before unlocking the mappings, so an event that is read while
the gate is unmarked came before any unreported fork. The C library's calls announce themselves, and a process with
one thread cannot overtake itself, so neither is doubted. The threads are counted just after the read.

## A child without an agent, when everybody else is dead

| Option | Result |
|---|---|
| Refuse a raw `fork` in the seccomp filter | Static programs inherit the filter, and their shells could not fork. It does nothing for `vfork`. |
| A socket whose closing sends `SIGKILL`, with the userfaultfd in flight inside it | The order is right, but the child runs before its pid is known. |
| `PTRACE_O_EXITKILL` | The tracer's descriptors close before the signal is sent. |
| The daemon keeps them in the file table of its own io_uring ring, which the job maps | Built, and it failed at once: a ring cannot be sent over a socket. With a ring that the job makes, a user could hold the lock that the daemon needs. |
| **The daemon parks them in flight in a socket, which each program puts in a ring of its own and maps** | Chosen. A mapping is the one thing that every child inherits and no program closes. |

The child then waits for its page until it is killed. An agent that loses its node kills its process's children, so
only an orphan is left waiting. We had rejected the ring because sites turn io_uring off. There the job is now ended
when such a child has absent pages. A child also keeps the gate that it inherits, or its own child could run between
the daemon's reading the fork and storing the descriptor.

## Guards through io_uring

We looked for an invariant that would replace [the restrictions](rings.md), and found none. A guard that has been
removed leaves no trace before Linux 6.19, the only mappings that refuse guards also refuse `MADV_DONTNEED` or moves,
and a marker cannot be set in one step with the move. So Go's rings stay refused, and the ways round were closed:

| Way | Now |
|---|---|
| `PAGELEND_TRUST_RINGS` | It is gone. |
| `pidfd_getfd` | The filter refuses it, and the C library's form passes unless it gives a ring. |
| A ring that is only registered with its thread, or polled by the kernel | No process can make one: see below. |

An ordinary user's filter needs `no_new_privs`, so it used to come just before the first eviction, followed by a census of rings.
8f7f5c8 made that census stricter, and one case was still left: a ring that `/proc` does not show is given a guard and its
removal *before* the filter, linked to a timer that runs out after the eviction. These were weighed, and only the last was built:

| Option | Why not |
|---|---|
| Ask each thread whether it has ever used a ring, by a call injected with ptrace | A thread that waits for memory inside a system call cannot be asked until pages have left. Holding the others meanwhile can deadlock on the agent's locks. |
| Leave a marker in each evicted page, and look for it before each install | Two more system calls a page, for every ordinary user's job. |
| A soft `RLIMIT_MEMLOCK` of zero until the filter comes | It stops RDMA too, and rings are not charged to it on every kernel. |
| A privileged helper that installs the filter | A second way to start jobs, and a privileged program to defend. |
| **The filter from the start, but for shells and wrappers such as `env`** | A Python script can no longer start `sudo`, even while it is small. |

It deleted the wait for threads inside a call, the search of mappings and pollers, and the refusal of registered rings.
A Go program's ring is now refused at once, which such programs expect of old kernels. Before, it worked, and the job was
ended at its first eviction, perhaps hours later.

## A raw `mremap` that grows a paged file

The node ended the job only for a fault on the first added page. Any later page read as zeros, as did all of them once
the file had gone back or been unmapped. Now, in a process that has paged a file, memory without an area is filled only
if it is one mapping with the anonymous area below it.
