# Lenders serve on threads, and the workers go

**Result.** A busy lender with spare cores answers fetches on threads that take a request from its socket to its answer. The workers, their rings and buffers, the turnstile and the sitters are deleted.
The hand-over of the loop's calls to another thread stays, and installs share it.
**One lender gives 26 Gb/s, against 22 before and a target of 40. Scans on small nodes lose 30%, and warm reads of indexes up to 27%.**

## Problem

A lender's loop opened every request, found and copied every page, and left at most the sending to [workers](workers-make-every-call.md). One lender gave 24 Gb/s at best, and a request waited behind whatever else the loop did.
On the owner's side [shards](shards.md) carry 90% to 99% of a busy process's pages, so two mechanisms did one job.

## Figures

387adb7c against 2aac855b, alternated, on a VM with 32 AMD EPYC cores that ran nothing else. Its cores waited 5.8 s for the host's in the second run of the old build, and under 1 s in each other.

| | With workers | Now |
|---|---|---|
| `shards serve`, Gb/s | 23.5, 20.0, 21.8 | **26.7, 24.5, 26.1** |
| The lender's CPU for a page, µs; its loop's | 8, 9, 8; 2.8, 3.2, 3.0 | 6, 7, 6; 0.3, 0.3, 0.4 |
| `micro sequential`, an owner of 64 MB, MB/s | 838, 715, 746 | **527, 532, 501** |
| `micro index-reads`, once, MB/s: cold | 199 | 199 |
| Warm, in a job: 1 MB; with eight threads; 64 KB; 4 KB | 1,195; 1,166; 1,232; 546 | 1,029; 911; 1,127; 468 |
| Warm, through a mount: the same | 985; 335; 713; 129 | 721; 335; 716; 134 |

**40 Gb/s is missed, and what has no shards is up to 30% slower,** since one thread now receives, decrypts and installs it.
The eight owners of `serve` are such nodes. Each got about 400 MB/s, not far below the 520 of one alone, while the lender used 2.5 cores of the eight that it may. So they probably bind that row, but the lender's own limit was not measured.
Shards on nodes of 64 MB, or a link of their own for reads of indexes, would be the next things to try.

At a load of 100, where workers stay off, batches of installs took a small owner's scan from 23,000 to 38,000 pages a second, and its loop from 16.5 to 9.8 µs a page, in one run each.
Volumes, preloading, pushes and the wait for one request were not timed. The gate for lenders' own jobs has nodes of 64 MB, which get no serving threads, and was not run again.

## Choices

Options without a number were weighed and not timed.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a fetch reach a thread? | A port for each thread. Threads read the node's socket, and pass the rest on. A second socket at the same port, and a filter in the kernel. | The filter. Other ports need a hole in firewalls, and passing on delays and reorders a borrower's own replies. |
| What of the two objections in [shard-links.md](shard-links.md)? | The kernel may join packets before it chooses. A second daemon could bind the port. | Either side can take what was meant for the other. The first socket is bound without `SO_REUSEPORT` and gets it later, so a second daemon still fails. |
| One socket for each thread? | Yes, by the sender's boot id. One for all. | One. Eight owners would fall unevenly, and a thread without a core would hold up its share. A blocking read wakes one thread. |
| Nonces and replays | A boot id for each thread, as shards have. The loop's envelope under a lock. | The lock, which covers only headers. With windows of their own, a request could be accepted once by each thread, and again when threads come or go. |
| Reading hosted pages | A published table, as Locators. The kernel copies straight from the arena. A readers' lock for one reply. | The lock. A table takes 0.15% of the memory. Without a lock, packing the arena wipes a live page under its reader, and its owner goes to the disk. |
| Ages, counters and the directory's loads | Atomic stamps. A report to the loop. | The report, every 4 ms, so that their logic exists once. |
| Missing pages, mirrors and parity | Threads answer. The loop does. | The loop, since the news of where a page went must leave first. |
| When do threads serve? | Always. From 2,000 requests a second, with spare cores. | The latter. Small and idle nodes have none, and on a full machine `ServingLimit` still sees all waits for a core on one thread. |

**The loop can wait for a serving thread,** for one reply's copy, or for as long as that thread has lost its core. That is the price of the lock. Threads leave within 20 ms each once no core is spare.
A lender that gives way takes the lock once for all the pages that it drops, and a new page is written before the lock is taken, since fresh memory can take milliseconds.

A request for more lines than fit a packet would come in pieces, which only the loop joins. The most that one asks for, 124, do fit.

**A trap.** At first a thread's fetch extended the lease, as the loop's does. But the report can come after the owner has given the lease up, and would have kept a finished job's pages for a term. Renewals alone now keep it.

## What stays of the hand-over

[Rule and reasons](stalls.md) are unchanged: nearly every call on a userfaultfd can wait for ever for the job's mapping lock.

| Option | Verdict |
|---|---|
| The loop makes its calls itself | One job could stop the node. |
| A thread for every process, as shards | 1 MB for each, also on nodes of 64 MB, and twenty places act on an answer at once. |
| **Installs that nobody waits for share a hand-over, up to eight** | Chosen. Neighbours take one copy too. It needs no turnstile, since the loop finishes its batch before it reads. |

## Also

- **Locators** were charged after they had grown. Each part is now charged first, and a copy that has to wait for that is left to the loop meanwhile. The simulator's allowance of 20 pages for them is gone.
  It had hidden something else: two of 1,200 paging seeds now pass the limit, by 5 and by 20 pages. The first does so by unbidden charges just after a fork. Neither is mended.
- **ThreadSanitizer** now sees daemons with shards and serving threads, in four jobs of 3 s. It found nothing in four rounds. Scouts and lines are not among them, and it cannot see the agent's side of shared memory.
