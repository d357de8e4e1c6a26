# Pages that the kernel is using

**Result.** A victim is moved aside by `UFFDIO_MOVE`, and is let go only once the kernel has shown that nothing refers to it. So direct I/O, pipes and devices lose no write.

## Problem

`O_DIRECT`, `process_vm_writev`, io_uring and RDMA write to a page without a fault, and a pipe or a device may read
one long after. If eviction takes such a page, the write lands in a frame that nobody will look at again.

Commit b0467c2 had two ways to evict, and both could lose a write.

| Way | Hole |
|---|---|
| `UFFDIO_MOVE`, which refuses a pinned page | It moves a page that has a plain reference, which is what NFS, Ceph and Lustre take. `dd iflag=direct` from NFS gave wrong bytes with status 0. A clean page that the move refused was dropped regardless, so a pipe went on seeing the old one. |
| For old kernels and memory that is not plainly writable: write-protect, `MADV_FREE`, copy, `MADV_PAGEOUT`, all in place | It missed writers that do not mark a page, and any pin on read-only memory. A child forked in the middle inherited a page that the kernel might free. Each half waited for the node to read an event, so kraken2 took 46 s against 4.8 s. |

The second way is gone, and with it kernels before 6.8, the wrappers that took `O_DIRECT` from files, and the node's
counting of the agent's own discards.

## What can see a plain reference

| Option | Result |
|---|---|
| A write fault, pagemap's exclusive bit, `fork`, soft-dirty bits | By the source they count mappings or pins, never references. |
| Adding 1,022 references, so that one more looks like a pin to the move | A thousand calls a page. |
| `MADV_COLLAPSE`, which counts references | It needs huge pages, and copies 2 MB. |
| **`MADV_FREE`, `MADV_PAGEOUT` and a look at which of the moved pages are left** | Chosen. 175 µs for 128 halves, against 46 µs for dropping them unchecked. |
| **`mbind` with `MPOL_LOCAL` and `MPOL_MF_STRICT`**, which migrates each page even within its node, and fails on a reference | Chosen where the first is not enough. 1,400 to 2,200 µs for 128 halves and 6,200 µs for 1,024, much of it a wait for every processor. |

Those figures are from a 32-core AMD EPYC VM with Linux 7.3, at a load of 17.

The first check destroys the page that passes it, so the copy comes first, and a write between the two is noticed only
if the writer marks the page. NFS and Ceph do. Lustre and 9p do not, and no ordering closes that window: only a check
that keeps the page does. So `mbind` is used whenever `/proc/filesystems` has a type that we do not know to be safe,
and on a machine [with swap](kernel-swap.md#an-agent-job-on-a-machine-with-swap).
Watching for `O_DIRECT` descriptors would be narrower, but misses raw calls, descriptors that are passed in, and file
systems that choose direct reads by themselves.

`MADV_FREE` forgets earlier writes, so the copy must come after it, and real reclaim must not come between the two. A
`vmsplice` of the batch holds the pages meanwhile, and reading the pipe is the copy. A page that is still in a
processor's queue of new pages looks referenced, so one that fails gets a second try after `move_pages` has emptied the
queues. Pages of mapped files are not checked, since nobody can write to them.

## Putting a page back

The check comes after the move, so a page that fails must return: waiting for the reference to go could wait for
ever on a pipe. The kernel refuses the move back while an event is unread, so the agent then waits for the node to read it, and the node
marks the order with what it saw.

| Event meanwhile | Answer |
|---|---|
| A discard or an unmap of the half | It is dropped. |
| A fork | The child has a hole. The page is moved back and also reported as evicted, with its copy. The child fetches that, and in the parent the half that is present wins. |
| A raw `mremap` of it | The job is ended. No fault on the page has been served. |

A page comes back writable, so it counts as dirty.

A clean page that `fork` has shared is refused like a pinned one. A write would end the sharing and make it dirty. A
`process_vm_readv` of one byte ends it too, and keeps the write protection.

## Memory that is not plainly writable

The kernel moves only between mappings of equal protection and key, and only writable ones.

| Option | Result |
|---|---|
| Leave it resident | A table that is built and then made read-only would end its job. |
| Keep it writable for good, and imitate read-only by the userfaultfd | A raw `mprotect` back raises no event, so we would refuse lawful writes for ever after. |
| `mremap` with `MREMAP_DONTUNMAP`, which takes any protection | The node must read its event, so other events cannot be held off, and a raw call could put other memory in the way. |
| **A staging area of the same protection, and write access for the moment of the move** | Chosen. The userfaultfd's write protection holds up any write meanwhile. `mprotect` and `fork` wait for the batch. |

Nothing can hold up a read, so memory without access is evicted before `mprotect` takes the access away. Filling zeros
ahead of a first touch stops at the mapping's end for the same reason.

A raw `mprotect` of the same read-only page in that moment is undone, so a lawful write then raises SIGSEGV. No byte is wrong. The
kernel has no event for `mprotect`, and no call that changes a protection only if it is still what we saw.

| Way to close it | Why not |
|---|---|
| A seccomp filter that refuses or reports a raw `mprotect` | Children inherit it, and every program's dynamic loader makes one. |
| Stop the other threads by `ptrace` for each batch | A blocked `write` then returns a short count, hundreds of times a second. That harms more programs than the race. |
| Look at the mapping again just before each `mprotect` of ours | It narrows the window and leaves it open. |
| Drop clean read-only pages by `MADV_DONTNEED` | That call takes whatever is mapped there, which trades SIGSEGV for wrong bytes. |

## Other memory in a victim's place

A move takes any anonymous page, watched or not. The kernel refuses it while an event is unread, so the agent is safe as long as no
event is read between its look at the order and its move.

At first the agent's turn lasted a whole batch, and the node went on reading faults in it, one at a time after a `poll` and a probe for events. But
a signal withdraws a fault, and `read` then gives the event that has come since. The node killed the process at once, and that could be too late:
`test_pager_move_races.py` holds the agent at its move by seccomp and slows the daemon's reads, and the program read zeros every time.

| Option | Result |
|---|---|
| A thread whose fault is always unread, so that a read of one message never reaches an event | A wake-up for each fault. |
| The node spoils the move's arguments before it reads | The kernel may have copied them already. |
| Read nothing during a batch | Every fault waits for up to a few milliseconds. |
| **A turn for each move, in which the node reads nothing** | Chosen. The node waits up to 30 µs with its bit set, so that it comes next, and otherwise has the agent call it back. Between moves it reads whole batches, where it had made three calls for each fault. |

## KSM

Before a fix that Debian's 6.12.124 has, merging dropped a page's write protection, so a written page could count as
clean. A raw `MADV_MERGEABLE` raises no event. A look at pagemap before the move would race with the merge, and the move
clears the bit. So after its moves the agent reads KSM's count of scanned pages. If that has changed since the program
started, the clean pages are put back, and from then on all count as dirty.

## A hang that looked like pinning

`process_vm_writev` into a job of 12 MB hung, and we took it for the 4 MiB that the call pins. It was a timer. A system
call that has a signal waiting cannot sleep on a fault, so it raises the same one again and again, about a million
times a second. The node queued each for memory, and then spent all its time on its queues. It now keeps one of a
thread's equal faults.

The job was then ended as unevictable, with two thirds of its memory free to go. The policy learns from victims that
return, and a pinned one never leaves, so it chose the same ones for ever. After a batch of refusals a sweep of the
addresses now finds a replacement for each.
