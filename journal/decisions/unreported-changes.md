# Changes that the kernel does not report, or reports late

**Result.** Calls that change memory without an event are refused by a seccomp filter or found by a second userfaultfd. Each suspected race gave a wrong byte at the first try, and was closed.

**Partly replaced.** Guards are now [refused everywhere](../bugs/fill-erases-a-guard.md).

## Problem

The node follows a job's memory by the userfaultfd's events. Some calls raise none, one event comes before
its effect, and events of different threads can swap. We knew of two such calls and suspected two races.
Each became a scenario in `tests/jobs`, and each gave a wrong byte at the first try, the "narrow" races
in under a second. Reading the kernel's `madvise.c`, `mremap.c` and `shm.c` then found more.

Options without a figure were judged from the kernel's source, and not built.

## A raw `MADV_GUARD_INSTALL`

It empties a range without an event, and once the guard is removed nothing shows that it was there.

| Option | Result |
|---|---|
| A mapping that the kernel refuses to guard | Only `VM_LOCKED` is ours to set, and it refuses `MADV_DONTNEED` too. |
| The flag `gu` in `smaps` | Only on the newest kernels, and far too slow to read before each install. |
| A write-protect marker on each evicted page, which the guard wipes | A call more for each eviction and each install. A guard between the move and the marking is still missed. |
| A tracepoint or BPF in the daemon | It slows every system call of a lender's own jobs, and containers forbid it. |
| A seccomp filter from the start | An ordinary user needs `no_new_privs` for it, so no job could start a setuid program. |
| **The filter, before a process's first eviction** (commit 02c6609) | Chosen. Until then the kernel's memory is the only copy, so a guard does no harm. |

The filter answers EINVAL, as kernels before 6.13 do, and those get none. Root's jobs get it at once, since
it takes nothing from them. A late filter needed two more things. A thread may already be inside the call,
so the agent waits until each has been seen asleep in another call or running in user mode. And a script's
shell has the oldest pages of its job, so it would always be confined first: small processes are parked
instead of evicted.

seccomp does not see the same advice through io_uring, which has [a file of its own](rings.md).

## Raw fork advice before a raw fork

The agent read `smaps` before each fork that it saw. For the others the node must, but reading the fork
event releases the parent, which may undo the advice at once. `library_wipes_and_forks` does.

| Option | Why not |
|---|---|
| Read the parent's or the child's flags after the event | Both are running by then, and the event names no child. |
| Look at the event without taking it | The kernel has no way. |
| Refuse the raw advice by the filter | It would bring `no_new_privs` to old kernels too. |
| **A second userfaultfd on one page** | Chosen. A fork waits for each in turn, so the second event holds it while a worker reads `smaps`. |

All forks now go this way. The first version ended the whole job if a child was killed before its own gate
was set up: 1 run in 240 of an unrelated scenario, and 2 in 3 of one aimed at it.

## Races

| Race | Now |
|---|---|
| A discard's event is read before the memory is emptied. A page that was evicted in between kept its content. | A page counts as resident only if the node filled all of it, so what a discard has yet to empty is never evicted. The price is that memory left by a raw `MADV_FREE` stays. |
| The agent maps a file back where a raw call has just put other memory. No call replaces a range only if it is unchanged. | The agent looks for an unread event first. If one still comes, the job is ended. A raw `munmap` of the same range would pass for the agent's own, so each range goes in two parts, cut at random. |
| An event is queued after the mappings are unlocked, so the next user of the addresses can be heard first. Eight threads with raw `mremap` lost pages in 3 runs of 3. | Calls wait for outstanding events, and a late unmap spares what has moved in. A late move cannot be told from the newcomer's next one, and ends the job: 3 runs in 15, and 12 right (commit 406174c). |
| In the same way an unmap can overtake a fork, whose child would lose what it still has. We could not bring that about. | While a thread is inside `fork`, the hooks wait for outstanding events before they change a mapping. Raw calls do not. |

That was not enough for raw `mremap`. On a loaded VM of 4 cores, 17 runs in 304 still read wrong bytes. What a
raw `mremap` adds to a mapping is never reported, so by our reading its unmapping took the area that a
late event was about. Now the job is ended if an address is unmapped, refilled by a move and given up
again before the node has seen a moment with no event outstanding. That ends the scenario nearly always,
and could end one thread that does the same in a tight loop. The C library's `mremap` is not affected.

### What was left of them

[A later file](raw-races.md) closes those that concern files and forks.

| Case | Found | Now |
|---|---|---|
| The kill follows the read that releases the thread: a late move | The change was still applied, and a process without an agent is not killed at once. | The change stays in the queue, so no fault is served. What is resident is right. |
| The same where the agent has dropped or replaced the wrong memory | The harm needs no fault. The kernel cannot show an event without taking it, and the agent's own must be read. In 100 runs the program never got as far as a wrong byte. | Stated in `docs/jobs.md`. |
| A raw call that equals one part of a file | We had called it a matter of guessing the cut. But 4 KiB cannot be cut, and a raw `mmap` over such a file gave wrong bytes in 20 runs of 20. | Such a mapping stays with the kernel. The guess is stated. |
| A raw call overtakes a fork | `dup_mmap` unlocks the mappings just before it queues its event. Unmaps, discards and moves each passed 5,200 forks, 1,200 of them by an idle thread on the same core, but our kernel runs with `preempt=none`. | Stated. An overtaking unmap could be seen in the child's mappings, but a discard looks like one that came in order. |
| Raw `MADV_MERGEABLE` | `replace_page` keeps the protection in Debian's 6.1.197 and 6.12.124. The C library's `prctl` had no hook. | It has one. The raw calls are stated: a filter would bring `no_new_privs` to old kernels. |

## What else the search found

| Call | What happened | Now |
|---|---|---|
| `MADV_FREE` or a guard on `mseal`ed memory | The node forgot pages that the kernel then refused to free: **zeros**. | The kernel is asked first (commit e6db912). |
| `MADV_FREE` that runs into a private file mapping | It became `MADV_DONTNEED`, which **dropped the changes**. | The same. |
| A raw `MADV_FREE`, then a long `read` of a sealed file | The old pages were still present, and **won**. | The agent reads into whatever is present. |
| `shmat` with `SHM_REMAP` | It unmaps without an event. Eviction **took what was mapped there later**. | The agent checks that each run is still watched, as does a shared read. |
| A `CLONE_VM` child that outlives its parent | The userfaultfd closed with the agent: **zeros**. | It is served until the kernel says that the memory is dead. |
| `pkey_mprotect`, or `mremap` of no bytes, on a paged file | SIGSEGV, and EINVAL. | The file goes back first. |
| `MADV_MERGEABLE` | Not seen. A merge keeps a page's write protection only on kernels with a fix for that. | The hook ignores it. |

`MADV_COLLAPSE`, `MADV_REMOVE`, `MADV_POPULATE_*`, `vmsplice`, `process_vm_writev`, io_uring's discards and
fixed buffers, and a program's own userfaultfd gave the right bytes as they were. `MADV_HWPOISON` is not
in our kernel, and `remap_file_pages` is refused on a paged file.

## `flock`

A mapping keeps its open file and that one's lock, but a paged mapping is anonymous.

| Option | Why not |
|---|---|
| The daemon keeps the open file | It closes it a moment after `munmap` or exit, so a prompt `LOCK_NB` fails. |
| Leave the first page of the real mapping in place | The mapping is then two, and `mremap` cannot grow it. |
| **Map one page of the file in a reserved range** (commit 0625718) | Chosen. Fork, exec and exit treat it rightly by themselves. |

## Cost

Old and new alternately as root, on the shared machine at a load of 37. Medians, with ranges:

| | Runs | 61861c5 | After 406174c |
|---|---|---|---|
| Starting `true` | 100 | 9.1 ms (6.6 to 12.6) | 9.5 ms (6.9 to 11.4) |
| A shell's `fork` | 7 of 100 each | 1.54 ms (1.42 to 1.66) | 1.80 ms (1.59 to 1.87) |
| A system call of `dd bs=1` | 7 of 2 million each | 200 ns (190 to 223) | 230 ns (218 to 242) |
