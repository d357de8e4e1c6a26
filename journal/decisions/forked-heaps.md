# One copy of a forked heap

**Result.** Forked workers shared their parent's heap through an image, which took a pool from 47 s to 28, against 16 for threads.

**Replaced.** Images of heaps [were deleted](images-and-imports-by-default.md), so paged workers have their own resident pages.

## Problem

A pool of eight forked workers over a heap of 1.4 times its node gave each worker an eighth of the node, so nearly every read missed.
`bench/run large-job look-ups` and `forked-look-ups` do the same 30 million skewed reads (`--steps 30000000 --lenders 4`) with threads and
with processes. The aim was at most 1.25 times the threads' time. **It is missed.**

On an 8-core AMD EPYC VM with Linux 7.3, at 1.4 times a node of 1 GB. The first, second and fourth rows were run in turn.

| | Seconds | Fetched |
|---|---|---|
| Threads | 15.8, 15.5, 20.1 | 7 million lines |
| Forked, the kernel's pages charged once: a bound, which ignores the limit | 25.0, 20.3, 16.1 | 6 million |
| Forked, private pages (f7fa0ce) | 48.2, 47.9, 45.9 | 23 to 27 million |
| Forked, one image | 36.0, 38.1, 38.6 | 7 million |
| **Forked, one image, and workers keep their patches** (8e57a93) | 28.1, 28.4, 27.5 | 7.5 million |

The bound is well ahead of what was built, so it is the design to try next. This benchmark flatters it, since its hot tenth is
written last and so is resident at the fork.

## Options

| Option | Why not, or why |
|---|---|
| Private pages, and lines for every miss | What we had. Lines make a miss cheap, so it was far better than we expected, but the pool fetches three times as many. |
| Keep the kernel's copy-on-write pages, charged once | Built only as a bound, by a throw-away patch that neither charges a child's inherited pages nor evicts them. A real one must write-protect dirty pages, and evict each from all relatives at once. Every page that is fetched later is private again, so it decays to the first option when the hot pages are not those that were resident at the fork. |
| Move the parent's dirty pages straight into an image, and write them later | Not built. It saves the trip below, but the image then has the only copy of a page, which neither its eviction nor the next daemon expects. |
| **Evict all at the fork, and share by slots through an image** | Chosen. It adds no place where a page can be, and follows whatever the workers use. |

A slot holds one content, so equal slots at equal addresses are equal pages. The first process to map a region's image binds its pages to
slots, and holds them so that no number is used again. All else is [the sharing of files](one-copy.md): it starts once two processes load
the same pages, and a write puts private memory back. A fork that is followed by `exec` pays for evicting everything and not half.

## What stands between this and the threads

| Part | Cost |
|---|---|
| The whole heap is written, lent and fetched back before the workers get going | About 7 s. The disk takes 5 s, and the image fills at 33,000 pages a second, with the daemon's thread full: 26% in `pwrite`, mostly for fresh pages, and 15% in mapping each page into eight processes. |
| Each worker has its own page table in the daemon, absence map and an eighth of the line cache | They read at 60% of the threads' pace. |

Mapping runs of pages in one call could save at most that 15% of 4 s, and was not built.

## What went wrong on the way

| Seen | Cause |
|---|---|
| With the image the pool was several times *slower* than without | Each process counted the pages that the others had fetched against its own lines, so none kept its patches unless all had them. Four jobs on one index had the same fault. |
| 5.4 million lines, where threads need 3.0 (on 256 MB) | Eight line caches took a quarter of the node. They are now divided, which gave 3.2. |
| No progress for seconds after the fork, with 250 disk reads a second | A page that was fetched while it waited for the disk counted as resident, and was never lent, though seven other processes lacked it. That took 35.8 s to 29.9. |
| 27 to 39 s from run to run | One worker's trial would end its lines. Its pages then displaced everybody's, at a cost that its own pace does not show. Sparing the trials only while memory filled gave 50, 45 and 29 s, and was dropped. A worker that shares most of its pages now keeps its patches. |
| `mremap` of a shared heap ended the job | The agent knew only of images of files. |

Two faults were found by reading. A store that still lay in a line would have been folded into a page that had just been bound to the image.
And images keep their names under the next daemon, so a name made from a count could have met another job's.
