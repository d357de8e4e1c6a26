# What binds the page path, and how to shard it

## Problem

An owner should receive 25 Gb/s at a fast site, and a lender serve as much: 381,000 pages a second, or 2.6 µs each. 64 threads of dependent reads
should use 90% of a 10 Gb/s link, which is 137,000 a second, with p99 under 1 ms. A page should cost the daemon 10 µs.

We suspected fixed sizes first: a window of 128 pages, 512 pages of read-ahead, and an intake of 50,000 pages a second. **The first two bind nothing yet,
and no switch made a job quicker by more than the runs scatter, so the product is unchanged.** Streams are bound by the loop, and dependent reads by one lock in the kernel.

All figures are from 32-core AMD EPYC VMs with Linux 7.3 that ran nothing else, by `bench/run micro owner lender link --seconds 2.5`. Variants ran in turn. They
are single runs unless several are given. The host kept the VM's cores waiting during the sets of runs that are marked *. The switches are in 3fa3dace, and so is the toy pager, `userfault_shards.cc`.

## Today

| | Runs | Daemon's CPU, µs a page | Target |
|---|---|---|---|
| An owner, one scan, Gb/s | 5.5, 5.2, 5.7, 5.5* | 12 to 17 | 25 |
| Four scans | 4.9, 5.0, 4.9, 4.4* | 15 to 21 | 25 |
| 64 threads of dependent reads | 2.7, 2.4, 2.8, 2.4, 2.8* | 71 to 80 | |
| A lender, eight owners, Gb/s | 16.7, 20.9, 13.5* | 4.3, 8.6, 13.8* | 25 |
| 64 threads under the test conditions, % of the link | 27, 34, 30, 28, 31, 6* | 73 to 85, and 228* | 90 |
| Their median wait, ms. p99 is always over 2. | 1.1 to 1.4, and over 2* | | p99 under 1 |

The lender is quicker than the 6 to 11 Gb/s that we had believed. That figure came from three owners, each of which is full at about 5.

## The profile

In µs a page at a fast site, by `perf record -g` over 1.5 s.

| Owner | One scan | 64 threads |
|---|---|---|
| **The loop** | **12.5** | **28.0** |
| Waking threads, and other time in userfaultfd's `ioctl` | 0.6 | 11.7 |
| `UFFDIO_COPY` | 3.6 | 2.7 |
| Our own code and `malloc` | 2.7 | 5.8 |
| AES-GCM | 2.5 | 2.3 |
| Receiving; sending | 1.0; 0.4 | 1.7; 1.5 |
| The rest, such as entering calls | 1.7 | 2.3 |
| **Workers** | **2.3** | **42.3** |
| Polling | 2.0 | 25.0 |
| Waking threads | 0 | 14.1 |
| Copying and sending | 0.3 | 2.9 |
| **The agent** | **4.3** | **18.2** |
| Moving victims; freeing them | 0.6; 2.9 | 10.0; 5.9 |
| **The job's threads**, nearly all in their faults | **0.6** | **21.0** |
| **A scout**, which can find nothing here | 0 | **13.3** |

A lender's loop takes 3.1 to 3.9 µs a page. In a profile of 5.5* it spent 3.4 in `sendto`, 0.7 copying the page into the datagram, 0.7 on fresh memory for pushes,
and 0.5 in our own code. While it fills, fresh memory can take 60% of the loop, since the VM's host must supply it too.

AES-GCM took 0.7 µs on another machine, where the library uses VAES. No function of ours has over 0.4 µs.

## One userfaultfd ends at 70,000 waits a second

The toy has 64 threads that touch fresh 8 KB pages at random and check them. Handlers poll, wait 150 µs, copy and wake. It has no network, cipher or eviction.

| Handlers | Userfaultfds | Thousands of faults a second | Copy and wake, µs | Median; p99, µs |
|---|---|---|---|---|
| 1 | 1 | 70 | 13 | 917; 1,343 |
| 2 | 1 | 71 | 22 | 951; 1,872 |
| 4 | 1 | 67 | 41 | 579; 2,764 |
| 8 | 1 | 66 | 63 | 884; 2,086 |
| 2 | 2 | 102 | 16 | 513; 1,379 |
| **4** | **4** | **192** | 16 | 257; 841 |
| 8 | 8 | 261 | 16 | 220; 605 |

So threads and sockets alone cannot take one process past 46% of the link. Four userfaultfds, each for a quarter of the addresses, pass the target in the toy.
[The cause](../decisions/workers.md) is that the kernel interrupts the sleeper's core while it holds the descriptor's lock.

An idle-priority spinner for each core made it worse: 53, 50 and 131 thousand, against 70, 67 and 192. Keeping cores awake in that way is not worth building.

Copies that wake nobody do scale on one descriptor: 285, 475 and 939 thousand pages a second with 1, 2 and 4 threads. A copy takes 3.5 µs a page alone, 2.8 in runs of four and 2.5 in runs of 32.

## What each switch gained by itself

| Switch | Without | With | Verdict |
|---|---|---|---|
| A window of 512 and 2,048 pages of read-ahead. One scan; four, Gb/s | 5.5; 4.9 | 5.2; 3.6 | Worse. Pages asked for again rose from about 100 to 5,800 and 22,000. |
| Workers that come sooner and stay. One scan, Gb/s | 5.5 | 6.4 | For 20 µs a page, not 12. The loop still takes 10. |
| The same, % of the link | 27 | 27 | For 144 µs, not 79. |
| The same, but two workers at most | 27 | 32 | One run, within the scatter. |
| One worker installs at a time, % of the link | 34, 30, 28, 31 | 31, 33, 27, 33 | Level. **CPU fell from 85, 83, 81 and 73 µs to 56, 53, 66 and 55.** |
| Two at a time | 34, 30, 28, 31 | 29, 32, 31, 30 | Level. |
| Two, and 128 installs may wait instead of 32 | 34, 28, 31 | 37, 30, 36 | Perhaps a tenth. It widens the slack in `UnpagedWatch`, and so touches the memory limit. |
| Lenders poll while requests are frequent, % of the link | 27 | 28 | Level. |
| Ten times the intake. A lender, Gb/s | 16.7, 20.9, 13.5* | 17.9, 17.5, 15.3* | Level, but **disk reads fell from 66, 24 and 10 thousand to none**. |
| A request that is asked again narrows the window | 16.7, 20.9, 13.5* | 19.9, 20.1, 13.0* | Level. **Repeats fell from 97, 7 and 32 thousand to 45, 0.5 and 6.** |
| Six pages to a reply instead of four | 12.0* | 11.6* | Not told apart. |

Three are worth taking up with the shards. One installer at a time is what a shard for each userfaultfd gives anyway. It was not measured on shared images, or beside other
work. The intake should follow the link, but a site's daemon does not know its link's speed, and pushes into fresh memory can fill a lender's only thread. The narrower window was not tried under loss, where it could starve a stream.

The window has a flaw that a larger one shows. Only answers to first tries are timed, so once a queue is longer than a request's patience, at least 3 ms, the late answers no longer narrow it.
Replies that wait in the owner's own socket count as such a queue.

## Plan

Each step can be measured alone. The expected figures are sums from the profile, and not measurements.

**1. Lenders.** One loop is within 1.2 to 1.5 times of the target, so two serving threads should do.

- A serving thread has a socket, answers `FetchPages` and `FetchLines`, and changes nothing. Pushes, releases, leases, terms and ages stay with the loop.
- It finds pages in an index that only the loop writes. A stale or torn page fails its reader's tag, so a frame may be reused at once, and own demand waits for nobody.
  Only the index and the arena's mappings need a grace period. Such a failure must then count as a miss, and not as damage.
- It reports uses through a ring, from which the loop extends leases and ages pages. Misses, shared pages that are found elsewhere, and sets whose lease it does not know go to the loop.
- It sends from the frame with `sendmsg`, which saves the copy of 0.7 µs. Today's workers cannot, since they are handed a finished datagram.

**2. Sockets and nonces.** A reply must reach the shard that asked, so each shard has a port of its own. `SO_REUSEPORT` hashes by addresses, and would not do that. A lender's threads
can share its port in that way, but a replay from another source port would then reach another thread's replay window. So a request names its lender's shard in the authenticated prefix, and other shards refuse it.
The header key is derived from the boot and the shard. Then each shard counts its own nonces and sequences, and each pair of shards has a `ReplayWindow`. That is a new protocol version, and more ports for a firewall.
Page nonces come from versions, which only the loop gives out. Shards only decrypt, each with its own copy of the key schedule.

**3. Owners, for streams.** The loop hands a shard a whole run: addresses, set, indexes, versions and lender, with its memory already charged. The shard asks, asks again, decrypts into
one buffer, installs with one `UFFDIO_COPY`, and reports the run once. That is about 6.5 µs a page, so 25 Gb/s needs three shards. The loop's 2.7 µs a page must fall below 1, so `Loader` and `Fetches` must keep
runs and not pages. The agent's 4.3 µs needs two threads or more. Deadlines, hedging to the disk and the health of links stay with the loop, which can cancel a run, so a shard that has lost its core cannot stretch the 50 ms unless it is inside a copy.
Only then is a window of bandwidth times delay of use. It is one budget for the node, since shards share the link.

**4. The gate.** No install may be under way while an event is read, and today one gate covers all of a node's processes. Give each userfaultfd to one shard, which both reads and installs, and the gate
becomes program order. On an event the shard stops, drops that descriptor's installs, reports those that it made, and waits for the loop. Where several shards copy for one descriptor, as for one stream, the gate stays, but for that descriptor alone.
`MoveTurn` and the kept record of unheard messages become one for each descriptor. Reports must be in kept memory before a daemon can die with them.

**5. Dependent reads need several userfaultfds for a process**, or lines, which wake through futexes. Register large mappings in stripes, on about four descriptors. This is the risky step:

- Stripes are separate mappings. We tried `mremap` across two: growing and moving fail with `EFAULT`, and shrinking works. So only memory that is never remapped by a raw call can be striped, and the hook must move it stripe by stripe. Start with indexes.
- A fork, or an unmap across stripes, gives an event on each descriptor. The loop must stop all of the process's shards at the first. The holder must have every descriptor.
- Stripes show in `/proc/self/maps`, and count towards `vm.max_map_count`.

At 137,000 faults a second the loop has 7.3 µs for each, and its own code takes 5.8 today. So faults can still pass through the single-threaded policy, narrowly, and the simulator keeps covering them.
The agent's 18 µs for a scattered page needs three threads, or victims in runs.

**The 10 µs cannot be met for a page that a thread sleeps on**, on these VMs: copying and waking take 13 to 16 µs in the toy. It is in reach for pages that are fetched ahead. So scouts gain more than step 5 does, and it should come last.
