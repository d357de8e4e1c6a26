# Wake-ups on the fault path

**Result.** The node polls for 400 µs after each fault, unless it is being preempted. That gains a lone thread 28% where a core is spare.

**Partly replaced.** A busy process's faults now go to [shards](shards.md).

## Problem

The node saw a remote fault take 176 µs, and the job saw it take 245 µs. The rest was two sleeping
cores: the node's, woken by the fault, and the job's, woken by the page. With 16 threads and no delay
the node served 40,000 faults a second, and its profile had 43% in waking faulting threads and 22% in
waking lenders. On these virtual machines one wake-up costs its caller about 10 µs, and the sleeper
30 to 40 µs more.

## One thread: who stays awake

`pagelend-access random 90 1` under the test conditions, on four otherwise idle 8-core VMs. The
median wait as the job sees it, one figure for each VM.

| Option | Median, µs | Extra CPU |
|---|---|---|
| Everybody sleeps | 234, 245, 246, 251 | |
| The node polls | 199, 202, 212, 203 | up to one core |
| An idle-priority thread keeps the job's core awake | 234, 234, 239, 244 | one core, idle priority |
| Both | 197, 188, 199, 202 | two cores |
| Idle-priority threads on both cores, and no polling | 223, 219, 235, 232 | two cores, idle priority |

Then when to poll (commit 58549a3), in accesses a second over all jobs, two runs each. That build
also sampled registers for run-ahead, and the VMs with four and six jobs were visibly disturbed by
their neighbours.

| Option | 1 job | 2 jobs | 4 jobs | 6 jobs |
|---|---|---|---|---|
| Never | 11,497; 12,128 | 22,652; 22,753 | 31,920; 22,592 | 37,478; 47,095 |
| For 400 µs after each fault | 14,729; 15,639 | 29,711; 30,287 | 28,097; 59,379 | 41,449; 43,901 |
| The same, unless it is being preempted | 14,697; 15,437 | 29,698; 29,486 | 27,724; 49,414 | 43,395; 43,090 |
| For 80 µs after each install | 13,083; 13,838 | 26,066; 25,873 | 35,322; 48,578 | 51,132; 48,908 |

The third is kept. It gains 28% where there is a core to spare, and it also covers the wait for the
reply, which on a real network nobody can time. On a crowded machine the runs do not separate the
options. There, with a load of 70 on 32 cores, polling without the guard took p99 from 330 µs to
1,150 µs, because a poller uses up its share and is then made to wait.

Serving the fault on the faulting thread's own core measures best in isolation, but the scheduler
moves a woken thread away from a core on which its waker still runs. Only pinning the job prevents
that, and programs can see their affinity, so it was not built.

The job's own wake-up was later [moved into the round trip](early-wake.md).

## Many threads: more hands

Commit fc862f7 installs pages without waking, and hands the wake-ups and the small sends to up to six
polling threads. 16 threads, no delay, 8 s, one run each at a load of 20.

| Option | Remote faults | Node's CPU |
|---|---|---|
| One thread | 248,000 | 7.3 s |
| Wake-ups on 5 threads | 272,000 | 16.2 s |
| Wake-ups and sends on 3 threads | 276,000 | 13.4 s |
| Wake-ups and sends on 6 threads | 275,000 | 13.8 s |

A tenth more for twice the CPU, so it was removed. The loop's reads of the userfaultfd grew from 1.5%
to 8% of the profile: the kernel wakes a thread while it holds that descriptor's lock, so more hands
mostly queue. Sharding needs a userfaultfd for each range of addresses, with fork and remap events
arriving on several in no order, and was not built.

## Wrong guess

Keeping the job's core awake was expected to gain as much as keeping the node's. It gains 0 to 11 µs.

## A sequential pass

With its window full, the owner asked for four more pages each time that four arrived, and woke a
lender for each request. Passes over 300 MiB on three 8-core VMs, in MB/s that the job saw. Runs of
one setting differ by up to a fifth, so only the larger steps mean something.

| Option | MB/s |
|---|---|
| As it was | 889, 943, 965, 943, 810, 872 |
| Ask once 32 pages fit | 1,053, 1,135, 785 |
| And a window of 256 | 930, 1,062, 829 |
| Ask once 32 fit, and read 372 pages ahead instead of 256 | 1,080, 792, 859 |
| All three | 1,104, 1,050, 1,044 |
| The second and fourth, with mimalloc | 1,150, 1,135, 1,190 |

The owner now asks once a quarter of its window is free, and reads ahead a 24th of its memory.
mimalloc was the clearest gain, and was rejected: it added 2 to 3.5 MB to a busy node, which took it
over the 10 MB that code and tables may have.

## The scheduler

On a machine at a load of 57, the node's thread was given a slice of 0.2 or 1 ms, or a nice value of
-10, so that it would get a core sooner. With one thread all four settings made 13,900 to 14,500
accesses a second in one round and 16,200 to 16,700 in the next. With 16 they made 104,000 to 108,000,
and then 69,000 to 94,000. The rounds differ more than the settings, so nothing was changed.

## The night

In alternated nights on seed 7, 42dba82 gave 1,163, 853 and 1,127 jobs an hour, and f1fb96c 893, 980 and 1,198;
the host disturbed the runs of 853, 893 and 980.
