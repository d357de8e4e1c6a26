# 800 node processes on one machine

**Result.** An owner keeps up to 24 regular lenders from plan to plan, which nearly halves the datagrams for a fetch among 800 nodes. On one machine, 800 daemons still miss their target by 1.5 to 4 times.

## Problem

With half the nodes fetching 500 pages a second, a fetch at 800 nodes should cost and wait about what
it does at 50. It cost 347 µs against 202, and the machine ran out of cores at 60,000 of the 200,000
fetches a second. The guess was that wake-ups alone did that.

## What one fetch costs

From `/proc/PID/task/*/schedstat` and the nodes' counters, on 8-core VMs.

| For one fetch, before any change | 50 nodes | 200 nodes | 400 nodes, 200 fetches a second a job |
|---|---|---|---|
| Owner: µs, times woken | 91, 3.3 | 70, 2.9 | 88, 3.0 |
| Lender | 38, 1.7 | 42, 1.7 | 63, 2.4 |
| Job, with 0.45 sleeps of its own | 21, 1.5 | 17, 1.2 | 19, 1.2 |
| Agent and scout | 7, 0.1 | 7, 0.1 | 4, 0.05 |
| Datagrams | 2.8 | 3.5 | 5.6 |
| Lenders that hold an owner's pages | 24 | 85 | 129 |

A wake-up costs 20 to 27 µs all told, and the profile is flat: a third is switching and the interrupts
that cause it, and the rest is cold caches. The last two rows were the surprise. Each plan samples 24
other lenders, so an owner's pages spread over all that there are. It renews a lease with each twice a
second, and a release no longer travels with a push. That cost grows with the cluster, on real
machines too.

## Fewer lenders for each owner

| 400 nodes, one run each | Lenders of an owner | Datagrams a fetch | CPU a fetch, µs | Median wait, µs |
|---|---|---|---|---|
| As it was | 129 | 5.6 | 173 | 1,254 |
| Extents of 256 pages instead of 32 | 75 | 4.3 | 166 | 840 |
| **Up to 24 regular lenders, kept from plan to plan** (d431e0e) | 51 | 3.8 | 164 | 606 |

At 800 nodes regulars take a fetch from 9.0 datagrams to between 4.4 and 5.5. In the simulator's 16
cases of demand at 200 nodes they change disk reads by under 3% wherever there are over 25,000, and
refusals stay under 0.8%. The first version gave a regular new credit with each plan, from the room
of its last reply, and three times as many pushes were refused. It now waits for the next reply.

Leases that last as long as their owner is a member would end the renewals too. That was not built:
renewals also find stray copies and dead lenders, and releases would still wake a lender each.

## The injected delay

A reply that arrives in 70 µs woke its owner, which held it, slept, and was woken by a timer. An owner
that expects nothing else now does not listen until the reply is due (00568bd). Three alternated runs:

| 50 nodes | Owner woken | CPU a fetch, µs | Median wait, µs |
|---|---|---|---|
| Hold and wake again | 2.9 | 231, 213, 228 | 219 to 227 |
| **Do not listen** | 2.1 | 203, 192, 195 | 221 to 236 |

The first try woke at the very time, not early by the usual lateness, and the median rose from 195 to
229 µs. One thread's latency and sequential passes do not change, since such nodes poll.

With both changes, and others made meanwhile, three runs alternated with release 0.1.0 at 800 nodes
gave 67,000, 78,000 and 89,000 fetches a second against 54,000, 65,000 and 69,000, and 412, 358 and
302 µs a fetch against 495, 410 and 386. The machine grew quicker from pair to pair. At 50 nodes the
cost did not change. Pushes there had meanwhile risen from 0.68 to 0.87 a fetch, for a cause not found.

## What did not help

| Option | Result |
|---|---|
| No scouts | 118 against 122 µs at 200 nodes. They stop by themselves when cores are short. |
| Keep duplicates until a 16th of memory is free, not a quarter, with ordinary time slices | 0.73 pushes a fetch instead of 0.92 at 800 nodes, but 12 times the refusals and 30 times the disk reads |

On that machine the same 200 nodes cost 325 µs a fetch, against 135 µs on an 8-core VM, and I concluded that
200,000 fetches a second would need 80 cores. That was true of that machine only.

A wrong guess on the way: starting 400 jobs seemed to take two minutes. The time went to ending them
one after another, each of which finished its second first.

## The floor

On a 32-core VM with quicker wake-ups, 42dba82 made 173,000 fetches a second at 800 nodes and waited 4.2 ms, against
238 µs at 50. To see what any design could do there, I wrote a throw-away program of 800 processes and 400 jobs: a
userfaultfd, one datagram each way, 150 µs of sleep, and no cipher, tables or pushes. It then wasted some time after each fetch.

| The bare program | CPU a fetch with the job's, µs | Cores idle | Median wait, µs |
|---|---|---|---|
| 50 processes | 112 | 98% | 237 |
| 800 | 100 | 58% | 257 |
| And 20 µs wasted | 113 | 45% | 262 |
| 40 µs | 122 | 35% | 277 |
| 60 µs | 132 | 25% | 307 |

So the target allows about 40 µs a fetch for all that pagelend does beyond waking. We had 110.

## Getting there, nearly

800 nodes, one run each, as threads' CPU from `schedstat` with the jobs'. Runs of one build differ by about 5% in CPU, and
near a full machine that moves the median by half.

| Change | CPU a fetch, µs | Median wait, µs |
|---|---|---|
| As it was | 178 | 4,021 |
| No scouts, as an experiment | 190 | 1,016 |
| [Lent victims](lent-victims.md), no needless renewals, scouts paid less | 160 | 939 |
| Lent victims tried at once, and a loop that touches less memory (23f02c5) | 121 to 135 | 304 to 371, in five runs |

- **Scouts kept the machine overloaded.** The table above says that they stop when cores are short, and on this machine they did
  not. They earn the waits that they save, and in an overload those are milliseconds of waiting for a core. Even at
  50 nodes they spent 100 µs a fetch to spare a job a quarter of the 12% that it waited. Three changes were needed to turn them off: the
  wait is estimated from its low end (41 µs a fetch left), earnings shrink when the scout waits longer than it works (28), and
  with the square of the time that the thread does not wait (0.8). kraken2 and bwa did not change.
- **Renewals** were 0.35 a fetch, and each woke a lender. A fetch's reply now carries the lender's count of pages, and if
  that is right it stands for the renewal: 0.05. Flags for "something may have gone astray" would have had to foresee every cause.
- **The rest is cold memory.** A miss costs 200 ns here, a node's turn has dozens in a chain, and no function takes over 2%.
  A watch found by its pointer, and timers in a sorted vector, saved about 3 µs. The vector (23f02c5) went again: 16,000 timers
  that fall due together, as a large job's can, took it 109 ms.

| What did not help | Result |
|---|---|
| Link-time optimisation, a static C++ library, and huge pages for code and heap | A tenth of user time, about 5 µs |
| The first two, with no trimming of code, no IP ids, larger eviction batches, and requests and wake-ups that bypass the deputy | 119 µs and 341 µs, against 127 and 356 |
| Each daemon kept to 8 cores, or 2 | 345 and 370 µs, against 318 |
| Each node with its job on one core, before the last change | 121 µs of CPU instead of 146. No site would do that. |
| Daemons under `SCHED_FIFO` | 476 µs of CPU, and a third of the fetches |
| Under `SCHED_BATCH`, or with ordinary time slices | The first saved 12 µs in one run and collapsed in another. The second was worse in both. |

What is left is 75 µs in the kernel, most of which the bare program pays too, and 45 of our own. A quarter of the cores are idle, and the
target needs a third.

The final build's runs on that machine gave 335 to 935 µs, so the miss is between 1.5 and 4 times. To tell the machine's size from the cluster's, the same 800
daemons then ran on 95 VMs, as one cluster and as 16. Their waits and CPU were within 1%, once [a loop in the serving limit](../measurements/gates.md) was gone.
