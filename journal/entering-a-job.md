# Getting between a program and its memory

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

## Memory that is charged and cannot be evicted

SPAdes maps 20 MB of a file that it still has open for writing, so no lease is to be had. At first that
was only noted in the report, and the job was 20 MB over its limit. It is now charged.

Charging it hung eight tests. Eviction took whatever was charged and not in its queue to be on its way to
the disk, and waited for it. A stopped job's pages had the same effect, so one Ctrl-Z would have stopped
the node. Such pages are now declared as fixed, and others are evicted in their place.
