# Getting between a program and its memory

**Result.** The agent overwrites the first bytes of the C library's memory functions, and the kernel's events tell of calls that pass those hooks.

**Partly replaced.** File leases [have gone](only-indexes-are-paged.md), and static programs get the agent [in another way](static-programs.md).

## Problem

Programs must run unchanged, with their own allocators, as ordinary users, through shells and
interpreters that close descriptors and empty the environment. The limit must hold across `fork`.

## Seeing the mappings

| Option | Why not |
|---|---|
| Preload `malloc` | Misses SPAdes, which has its own allocator. |
| Preload `mmap` | Misses glibc's `malloc`, which calls its own `mmap` and `brk` directly. |
| Trace or trap system calls | Stops debuggers and setuid children from working, and slows every call. |
| **Overwrite the first 12 bytes of libc's functions** | Chosen. It ties the agent to x86-64 and glibc. |

The agent is linked with `-z initfirst` and looks up symbols by itself, because `dlopen` would start the
program's allocator before the patches are in.

The first bug was here. The job's token had an initialiser, which ran after the agent's constructor and
zeroed it, so every forked child was told that its job was over. The agent's globals are now `constinit`.

## Calls that pass the hooks

The hooks and a scan of the program's file left a hole, which we had written down as a limit. A test
with a library's own `syscall` instruction discarded evicted pages and read their old content. So did
the same code copied into anonymous memory, and two calls that nobody had thought of, both made through
libc: `process_madvise` and `MADV_GUARD_INSTALL`. A raw `MADV_WIPEONFORK` gave the child its parent's data.

| Option | Result |
|---|---|
| Scan libraries too | Not built. It cannot see generated code or `process_madvise`, and a userfaultfd's features are fixed before `dlopen` shows the need. |
| A seccomp filter | An ordinary user needs `no_new_privs` for it, which breaks setuid children. It later came for one call. |
| Syscall user dispatch | Not built. libgomp calls `futex` directly, and the signal kills a thread that blocks it. |
| The kernel's remove event, evicting by `MADV_DONTNEED` | An event for each victim: kraken2 takes 37.7 s against 17.2, measured before drops went by halves. It is what kernels before 6.8 get. |
| The event, evicting by `UFFDIO_MOVE`, and reading nothing during a batch (commit b909a4b) | 16 threads make 11,100 to 26,300 faults a second, median 19,200. |
| **The same, reading faults during a batch** | Chosen. 15,300 to 28,000, median 21,100; 18,300 without the event. |

It is not free. Pairs of runs side by side, on the shared machine at a load of 45 to 80:

| Against hooks alone | Pairs | Median | Range |
|---|---|---|---|
| kraken2 | 7 | +10% | -2% to +31% |
| kraken2, mapped index | 7 | +8% | +2% to +17% |
| MEGAHIT | 1 | +7% | |
| Starting `true` | 100 | 15.7 ms against 15.8 | |
| A shell's `fork` | 7 of 100 each | 7.1 ms against 6.1 | |

We guessed that kraken2 lost its time while faults went unread. Reading them won none of it back. A profile
points to the flush instead: a move interrupts the program's cores for every page, where one
`process_madvise` did so once for a batch. We pay that for the right bytes.

Five things follow from moving everything:

- Only writable memory moves, so a paged file is mapped writable and write-protected. A write gives the
  file back to the kernel, which raises the usual SIGSEGV or EFAULT. Before, it ended the job.
- A page that is read-only, or clean and shared by `fork`, is still dropped, and the daemon counts the
  agent's own events off, half page by half page. The first version withdrew its announcement as soon as
  `madvise` returned. The daemon had read the event but not yet counted it, and 35 tests failed.
- An unmap event that meets such a drop ends the job. The hooks mark their own calls, which could
  otherwise be blamed if a batch ended just before the daemon's read. No test has shown that race.
- Dropping runs of pages gave a wrong byte in 4 of 246 runs of one seed of the property test. The kernel
  repeats part of an event if `mprotect` splits the range meanwhile, so each half now goes by itself.
  `mappings_split_during_eviction` fails in 5 runs of 5 without that.
- No event reports fork advice, so it is read from `smaps` at each `fork`.

[Changes that the kernel does not report](unreported-changes.md) has the calls that raise no event.

## Writers that a lease misses

On overlayfs a mapping holds the layer's file, and a lease counts the writers of the overlay's. A test
mapped a file, closed it and wrote later: the lease was granted, and the job read the old bytes.

| Option | Why not |
|---|---|
| Lease the layer's file | We found no way to its descriptor from inside a container. |
| Watch the file's ctime | The job would read old bytes until the next look. |
| Page no file on overlayfs | An index in a container's image would never be paged. |
| **Take the lease, then look through `/proc` for a mapping that can write** | Chosen. New writers must open the file, and meet the lease. |

A process that cannot be inspected counts as a writer if its user could be one. The exception is an
init that is closed even to root, as on our test machine, where no overlay would otherwise be paged.

A node in a container cannot search outside its PID namespace, and a test with a writer there read old
bytes. Such a node now leaves overlays to the kernel unless the job vouches for them. Commit 0625718 did
that on every node, to cover writes to a layer too. It was taken back: overlayfs forbids those itself, and
every index in an image would have gone unpaged.

## Talking to the daemon without a descriptor

Programs close descriptors that they do not know, and use them all up. The agent's thread has a table of
its own, but going through it would cost two more wake-ups for each `mmap`.

A program's thread instead writes its request into shared memory and touches a missing page, the
doorbell. The fault reaches the daemon on the userfaultfd, in order with the kernel's own events, and the
daemon answers by filling the page. This also solved a problem that had looked separate. The kernel's
fork event carries the child's userfaultfd but no pid. The child touches its doorbell, finds a secret
number there, and claims its address space with it.

## Pages of 8 KB over mappings of 4 KB

A table indexed by address fails on `mremap`, which moves half of all large `realloc`s by an odd number of
4 KB pages. Pages therefore belong to chunks of at most 64, each with its own origin. A move changes the
origin and keeps the pages' names and ages. A cut through a page leaves two pages, each with one half in
use, that share a slot on disk.

## Fork

| Option | Result |
|---|---|
| Let the child's pages go uncharged for 50 ms, since most children run another program by then (until commit b3b00c3) | Free for shells. But the independent check saw 30.9 MiB resident on a 16 MiB node: the kernel copies a shared page on a write without a fault that we could hold. |
| Write-protect both sides, and hold writes until the charge fits | Not built. It bounds real memory, but `/proc` would still show twice the limit, and each first write would cost a fault. |
| **Charge the child's copy before the fork** | Chosen. A full process is evicted to half first. Small processes pay one more call. |

The grace period was a wrong guess: it was made for speed, and its bound was only a time.

Holding the agent's lock across `fork` deadlocks, because glibc takes `malloc`'s locks after the
`pthread_atfork` handlers. The daemon instead applies a fork event only when the agent's batch is done.

Fork and exit walk the process's page table on the daemon's thread. With 8 GiB resident, another job's
`mmap` waited 35 and then 73 ms around a fork, and 40 and 34 ms at the two exits (one run, on the shared
machine, where it otherwise waited up to 19 ms). The walks are now done [in slices](long-turns.md).

## Memory that is charged and cannot be evicted

SPAdes maps 20 MB of a file that it still has open for writing, so no lease is to be had. At first that
was only noted in the report, and the job was 20 MB over its limit. It is now charged.

Charging it hung eight tests. Eviction took whatever was charged and not in its queue to be on its way to
the disk, and waited for it. A stopped job's pages had the same effect, so one Ctrl-Z would have stopped
the node. Such pages are now declared as fixed, and others are evicted in their place.
