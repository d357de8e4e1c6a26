# 800 node processes on one machine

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

## Why the target is still missed

The same 200 nodes cost 135 µs a fetch on an 8-core VM, and 325 µs on the 32-core machine that can
hold 800. The guess is that its cores are older, and do not share the cache that the guest is told
they do. 200,000 fetches a second leave 160 µs. A fetch cannot wake less than the owner twice, the
lender and the job, and on that machine those four alone come to about 230 µs. What could remove one is
a job's thread that sends its own request, which needs the keys inside the job.

A wrong guess on the way: starting 400 jobs seemed to take two minutes. The time went to ending them
one after another, each of which finished its second first.
