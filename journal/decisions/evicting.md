# Taking a page out of another process

**Result.** Only a process can give up its own pages, so each has an agent thread that evicts on the daemon's orders.

**Partly replaced.** Pages now leave [by moves and a check for references](pins.md), and victims are chosen by [sweeps](sweeps.md).

## Problem

userfaultfd lets the daemon put pages into a job. Nothing lets it take one out: `MADV_DONTNEED` and
`UFFDIO_MOVE` work only from inside the process. So each process has an agent thread that evicts on the
daemon's orders, while the program's threads write, unmap, remap and fork. Each of those races loses
data if it is handled wrongly, and the oldest kernel to support, 6.1, has no `UFFDIO_MOVE`.

All figures here were taken on the shared machine at a load of 40 to 70, two runs each.

## Hearing of madvise: the kernel's event, or a hook

The daemon must know when a program discards a page, or the old content comes back from a lender.
`UFFD_FEATURE_EVENT_REMOVE` tells it of every `MADV_DONTNEED`, but of the agent's own too. Each run of
victims then sleeps until the daemon has read its event, and `UFFDIO_COPY` fails meanwhile.

Eight threads read 90 MB at random on a 64 MB node, with no injected delay:

| Option | Faults a second | The job's CPU a fault |
|---|---|---|
| Events on, the agent's own counted off (commit ee37b03, with the scan below forced to yes) | 6,550; 11,640 | 63; 31 µs |
| Events off, libc's `madvise` patched | 19,550; 17,290 | 19; 26 µs |

The hook won at first. It is blind to a `syscall` instruction in the program, so the agent scans the program's
file for one that loads the number of `mmap` or `madvise`, and such a program gets the events. The scan
takes 3 ms for SPAdes's 7 MB of code. Of 1,157 programs on the machine it picked 15: those in Go or
Pascal, a static one, the dynamic loader, and LLVM's `yaml2obj` under two names. With the scan's answer
forced to no, the scenario `raw_madvise` read old data in three runs of three.

The scan could not be made complete, so every process now has the events, and evicts by moves, which
raise none: see [Calls that pass the hooks](entering-a-job.md#calls-that-pass-the-hooks). The scan only
picks the programs whose own mappings are adopted.

## Dirty pages: protect, copy and drop, or move

| Option | Rewriting 128 MiB, the job's CPU a page | MEGAHIT | Reads with `O_DIRECT` |
|---|---|---|---|
| Write-protect, copy through `/proc/self/mem`, drop | 15.0; 13.9 µs | 109 s | wrong bytes, three runs of three |
| `UFFDIO_MOVE` to a staging area, then copy | 12.2; 11.0 µs | 115 s, under `perf` | right |

Speed does not decide it. A device that is reading into a page ignores write protection, and only the
move notices the pin. Only the move is left, and it has gained [a check for references](pins.md).

A move also fails for a page that `fork` has shared, with the same error as for a pinned one.
`MADV_POPULATE_WRITE` ends the sharing, so a second refusal means a pin.

## Half a page

The kernel's pages are 4 KB, and one half of a victim may be pinned, locked or missing. Putting the
other half back was the first idea, and is wrong: a fork in between gives the child a hole. The rule
became that **a half that is present always wins**. A page counts as evicted once any half has gone. If
installing it later finds a half in place, that half is kept and the page is dirty. The same rule
absorbs every race in which the daemon believes a page to be gone that is still there.

## A victim's address can change hands

The daemon orders address X dropped. The program unmaps X, maps something else there and writes to it.
The agent drops that. The hooks for `munmap`, `mremap` and fixed `mmap` therefore share a lock with the
agent, and cancel the orders that they overlap. Without the lock the property test read a wrong page in
one run of three.

Raw system calls take no lock. We first judged that window too small to matter. A scenario aimed at it
hit it in every run.

| Attempt | Result |
|---|---|
| End the job when an unmap event overlaps an order in progress | Of five jobs, three were ended in time and two read zeros. Kept only as a last resort, for pages that cannot be moved. |
| Evict by moves alone, and read no event until the batch is done | No failure. The kernel refuses a move while an event is unread, so there is no window. |

So from commit c52904d such programs were evicted by moves alone, as all programs are now. On a kernel
without moves they run unpaged, with a warning. One more failure followed: a program that calls `madvise` all the time made
most moves fail with EAGAIN, and was ended as unevictable. A busy kernel now cancels an order rather
than refusing it.

## The end of a thread

The kernel clears a thread's id when it exits, and cannot wait for a page by then. If that page is out,
`pthread_join` hangs for ever. The top 64 KB of a stack that libc maps are not paged. A stack from
`pthread_attr_setstack` has its top pinned; without that, `own_thread_stack` did not finish in three
runs of three.

## Waking the reader

In a sequential pass, 14% of the daemon's time went on waking the job, which had caught up with its
read-ahead and faulted on every page. Pages that nobody is known to wait for are now installed without a
wake-up (commit f97d4da). The daemon's CPU a page fell from 10.5 and 11.5 µs to 8.6 and 9.5. A third of
what is left is the kernel allocating and charging pages inside `UFFDIO_COPY`. The link's speed needs
6.6 µs, so the next step is to install on a second thread.

## Victims of a job with its own cap

Under Slurm every job has a cap below the node's memory, so the node never has to evict for it. The first
version swept the job's addresses instead. bwa with `--memory 63M`:

| Victims | Misses |
|---|---|
| A sweep of addresses | 291,000 |
| The node's policy, passing over other jobs' pages | 104,000 on a 256 MB node; 108,000 on a 70 MB one |
| The same, two such jobs on one node | 105,000 and 116,000 |

The sweep remains for a job that has too few pages among the node's next victims.
