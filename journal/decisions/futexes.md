# Memory that the kernel cannot wait for

**Result.** The page of a robust or priority-inheriting mutex stays resident from lock to unlock, since the kernel cannot wait for it.

## Problem

A userfaultfd makes the kernel wait for a page only where it may retry the fault, and never in a thread
that is exiting. Elsewhere an evicted page, or a clean one that is write-protected, is a bad address.

| The kernel | What a job saw |
|---|---|
| Walks a dying thread's robust mutexes | No EOWNERDEAD, so the next locker hung. One evicted mutex also hid every later one in the list, shared ones included. |
| Takes or hands over a priority-inheriting futex | EFAULT, on which glibc aborts. |
| Does `FUTEX_WAKE_OP` | EFAULT. |
| Clears the word of `CLONE_CHILD_CLEARTID` or `set_tid_address` | The word stayed set, so whoever waited for the thread hung. |

The manual told users to `mlock` such mutexes, which an unmodified program does not do.

## Options for mutexes

Only the last was built.

| Option | Result |
|---|---|
| Fetch the list's pages in a thread's destructor | SIGKILL runs none, and priority inheritance is not helped. |
| Pin the page in `pthread_mutex_init` | It costs a call to the node for each mutex, and a table with a robust mutex in every page could not be paged at all. |
| Let the agent walk the robust lists before each batch | It races with lockers, and the agent's thread must never fault. |
| **Count holds for each page, from lock to unlock** | Chosen. The agent turns down the eviction of a page with a hold. The node is not involved. |

A locker raises the count and then looks whether a batch is under way. A batch takes its lock and then
looks at the counts, so one of the two sees the other. glibc's own first write to the mutex makes the page
resident and writable, and only an eviction can undo that. **A design that write-protects dirty pages
must respect these holds too.**

An ordinary mutex pays a test of its kind and an indirect jump.

## The rest

The futex calls that go through libc's `syscall` hold their word in the same way. A thread's id has no
moment of release that the agent sees, so the node pins it until the memory is unmapped.

A program that registers a robust list of its own links entries into it with plain stores, which nobody
sees. That call is refused with ENOSYS, as QEMU refuses it.
