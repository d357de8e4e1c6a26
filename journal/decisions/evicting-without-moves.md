# Evicting without moves

**Result.** On Linux 6.1 the agent can stage pages by `mremap` and check them by `mbind`. That [can give wrong bytes](../bugs/old-kernels-give-wrong-bytes.md), so it is off by default.

Most genomics clusters run RHEL 9, and `make demo` is run on Debian 12. Neither kernel has `UFFDIO_MOVE`, so the agent paged nothing there.
With `page_on_old_kernel`, it stages pages by `mremap(MREMAP_DONTUNMAP)` where the kernel lacks moves. That is off by default, since it [can give wrong bytes](../bugs/old-kernels-give-wrong-bytes.md).
`PAGELEND_OLD_KERNEL=1` makes a daemon on any kernel take every old way.

## What the code uses that is newer than 5.14

| Feature | Since | Without it |
|---|---|---|
| `/dev/userfaultfd`, exact addresses | 6.1, 5.18 | Jobs are refused. RHEL 9.5's headers have both. |
| A `MADV_FREE` that spares a page with a reference | 5.18 | Jobs are refused. It is probed with a pipe. |
| Write protection of shared memory | 5.19 | No images |
| `MADV_DONTNEED_LOCKED` | 5.18 | The doorbell is emptied by `mremap`, as before |
| A long-term pin that waits for a page | After 6.1 | After EFAULT the io_uring hooks hold the buffers, bring them in and try again |
| `UFFDIO_CONTINUE_MODE_WP` | 6.4 | Protection follows the mapping. Writable mappings, and programs with a raw `mprotect`, get no image. |
| `SO_PEERPIDFD` | 6.5 | `pidfd_open`, which counts only if the socket's other end is still open afterwards |
| `UFFDIO_POISON` | 6.6 | A reader of a dead job's page goes on waiting. It never gets zeros. |
| `UFFDIO_MOVE` | 6.8 | Below |
| `PAGEMAP_SCAN`, `RWF_NOWAIT` on a userfaultfd, `STATX_MNT_ID_UNIQUE`, `PIDFD_INFO_EXIT`, synchronous seccomp wake-ups, time slices | 6.6 to 6.15 | Each had a fallback already. The setting does not force these, so only the guest runs them. |

## The check

A toy on 6.1 held pages by direct reads, `process_vm_writev`, `vmsplice` and io_uring's fixed buffers.

| Way | Wrong rounds |
|---|---|
| Write-protect, copy, drop | 126 of 2,248 |
| `mremap` alone | 88 of 1,676 |
| And `MADV_FREE` | 2 of 12,892. On 7.3, 435 of 7,892 with io_uring. |
| And `mbind` | 0 of 28,615 |

**`mbind` alone is still not enough.** In 6.1's source it judges a huge page by the mapping count of its first part, and passes over the page in silence unless that is one.
So the rest of a huge page whose head was unmapped counts as unreferenced, as does a page that a fork has just shared. A dirty page therefore passes both checks:
`mbind` shows that nothing refers to it before the copy, and the reclaim that follows frees only what `mbind` has really looked at. Clean pages need only the reclaim, unless the machine has swap.

Counting references, the way for sandboxes without `mbind`, needs moves. Such a job is ended with the cause.

## No event for a move

| Option | Verdict |
|---|---|
| Keep `UFFD_FEATURE_EVENT_REMAP` | Programs' moves would stay as they are, and a page would go back with its watch. But each run of victims would wait for the loop, with its lane's installs refused meanwhile. Not built. |
| Drop it | Chosen. Staging is invisible to the node, and every other move needs care. |

- **A hook's move** names its target in `Control`. The node takes the source's unmap for a move, watches the target and counts resident pages as dirty. The prototype protected them again instead, which a second move's event prevented.
- **The target is unwatched for a moment,** and a missing page would read as zeros to a scout or another thread. So the memory has no access until the node has answered. An index's stand-in is made in place in the same way.
- **The kernel may join the moved mapping to a watched neighbour, and then unwatches both.** The node probes both edges. `moves_back_between_hidden_neighbours` makes that happen.
- **Raw moves** are refused by a filter. `MREMAP_DONTUNMAP` would cause no event at all, and gives EINVAL.
- **A page goes back** by `mremap` over its hole, which waits for the node. The prototype started a thread for that, which a limit or a sandbox can refuse. The node now ends the turn when it sees the agent wait, as for a file that is given back.
  The page gets its mapping's protection and NUMA policy, and is watched by its own lane. Its mapping may stay split, if all of it had been staged.
- **The staging area has a fixed address,** far from the kernel's choices. On 6.1 an `mremap` that fails has already unmapped its target.

## Memory outside the arena

A move is refused while an event is unread, and `mremap` is not. So a raw `munmap` and another thread's `mmap` can put other memory in a victim's place, just before it is staged: 10 of 4,971 rounds in the toy.

| Memory | What protects it |
|---|---|
| In the arena, under its filter | Nothing else can be mapped there. All anonymous mappings of the C library go there. |
| Of a process with one thread | That thread waits for the node |
| The break, static data, hinted and fixed mappings, an arena without the filter | The kernel does not choose these addresses. Two threads would have to ask for the same one at once. |
| Where the kernel chooses, in a threaded program whose file has raw calls | It is not evicted |
| The same in any other program | Only a raw call of a library or of generated code can unmap it |

In the third and the last case, the agent looks after each staging whether the place now holds unwatched memory, and ends the job if so. **That comes some microseconds late,** so the other thread can read a zero first. No way was found to close this.

## What went wrong on the way

- Pinned pages went back one half at a time, after up to 48 calls of `mbind`. Four scenarios that take 3 s did not finish in 60. They now go back in runs, and the search divides its calls among the halves that fail: 11 to 17 s, at a load of 80 on 32 cores.
- The node looked for a returning page only when a turn began. If the agent announced it later, each waited for the other until some other timer fired.
- A fork that came between the look for events and the return was heard after the batch had ended, and its child read zeros. With lanes that took a second to show. The agent now waits for all events before it reports.
- A program that is left unpaged inherited the filter against raw moves, and its `mremap` failed. It now gets the hook that passes the filter, as it did for the one against growth.
- Each `mbind` that migrates waits for an expedited RCU period, which takes milliseconds on a crowded machine. So small batches are hardly searched.

## Speed

`bench/run shards 64 write --reads uniform --mib 128 --seconds 2`, on 7.3 with shards, three times in turn. **The 32 cores had a load of 74 to 99,** so only the ratios mean anything, and those roughly. No quiet machine has been timed.

| 64 threads, thousands of pages a second | Default | With the setting | Ratio of the medians |
|---|---|---|---|
| Reading a heap | 16.2, 18.7, 18.4 | 22.7, 13.7, 14.1 | 0.77 |
| Reading an index | 19.3, 23.2, 20.4 | 19.7, 17.0, 19.0 | 0.93 |
| Writing a heap | 18.7, 22.0, 18.4 | 10.3, 9.3, 5.9 | **0.50** |

The target was two thirds, which writing misses. Moves stay, since `mremap` does not come within 15% of them.
In the writing run, the agent's calls took 388 ms in `mbind`, 143 in `madvise` and 89 in `mremap`. Larger batches would spread `mbind`'s fixed wait. The large night has not been run with the setting.

## What has run

| Where | Result |
|---|---|
| 7.3 with the setting, `test_pager_semantics.py` on a full node | 177 of 183 pass. Three meet a call that is now refused, and two expect an open bug that this way lacks. One ran out of 60 s at a load of 85, and takes 7 to 19 s or more alone. |
| The same, 246 tests of raw races, references, limits, filters, images and restarts | 37 fail, none by a wrong byte. Most make a raw move, expect a writable image, refuse `mbind`, or look for a move's own calls or limits. Three are processes beyond `ulimit -v` or `-d`. One found the bug of unpaged programs above. |
| The same, four rounds of the promise check with lanes, 40 faults | No promise broken. The round of indexes lacked its evidence, since shards served no image yet. |
| Debian's 6.1, emulated on that crowded machine | `bench/run demo --pairs 300` gives the plain run's bytes through a lender's death. Of the 22 scenarios of `tests/kernel/test_paging.py`, 13 pass, and two more with 900 s instead of 200. Two are right but print the warning about a file that is no index, which that test does not expect. `pipe_holds_pages` ran out of 200 s once, and then passed in a guest of its own, as did `pipe_holds_dirty_pages`. **`pinned_writes` was three times cut off unfinished,** the last after 240 s and 5,600 fetched pages. Its two variants and the memory model have no result. |
| RHEL 9 | **Never booted.** Its source was not to be had as a whole. CentOS Stream 9's `mm/migrate.c` refuses an anonymous page with a further reference, as the check needs. All else rests on 9.5's headers and on 6.1's source. |

`pipe_holds_a_huge_page_without_its_head` passes on 7.3 even without the second check, so only the 6.1 guest can show that need, and it has not been tried there without it.
