# A second thread for wake-ups

**Result.** A second thread took wake-ups off the loop. One userfaultfd ends near 80,000 faults a second, and several were rejected for three hazards.

**Replaced** by [workers](workers.md), and then by [shards](shards.md). [Lanes](lanes.md) remove the hazards.

## Problem

16 threads that chase pointers made no more faults a second than UMap's, or half as many again. The loop
took 22 µs a fault, and two thirds of that went on two system calls that each rouse a sleeping core: the
request to a lender, 7 µs, and the wake-up of the job's thread, 8 to 12 µs. An [earlier try](wake-ups.md) at
handing them to other threads gained a tenth.

## What the kernel allows

A throw-away program with no network and no evictions, and 16 faulting threads. Thousands of faults a second:

| Arrangement | 32-core VM, load 11 | Two quiet 8-core VMs |
|---|---|---|
| One userfaultfd, one handler | 72 | 83, 93 |
| And one thread for wake-ups | 79 | 92, 114 |
| And two | 83 | 96, 112 |
| 2 userfaultfds, each with a handler | 150 | 99, 161 |
| 4 | 325 | 159, 205 |
| 8 | 549 | |

The kernel wakes a thread, interrupt and all, while it holds the lock that faulting and reading take too. So
one userfaultfd ends near 80,000 a second here, and the target of six times UMap needs several.

## Why faults were not sharded

[lanes.md](lanes.md) has what became of this.

Each shard is a mapping of its own, and memory cannot change shards without an instant in which it reads as
zeros. So every large mapping of every program would be split when it is made.

- `mremap` refuses a range that spans such mappings, so a program could tell.
- One `munmap` would raise an event on each shard. Between them another thread can map the same addresses,
  and the late event would then discard its memory.
- A move is safe because the kernel refuses it while an event is unread. That holds for one descriptor only.

Each of these can give a wrong byte, and the gain is for many threads that nothing can be fetched ahead for,
in virtual machines. The one thread that owns the tables would end near 110,000 in any case, by its 9 µs a fault.

Waking from a thread of idle priority on the job's own core needs no interrupt, and was not built either. Such
a thread is idle only within its cgroup, so under systemd and Slurm it would take half of the job's core.

## Options

`pagelend-access random 90 16` with no injected delay, in thousands of faults a second.

| Option | 32-core VM, load 7 to 15 | Quiet 8-core VM |
|---|---|---|
| As it was (61861c5) | 31 to 32 | 38 to 45 |
| [Victims in runs](victims-in-runs.md) | 34 | 42 to 48 |
| And two deputies, for requests and for wake-ups (1128863) | 41 to 64, in seven runs | |
| And one deputy for both (573830a) | 38 to 61, in six runs | 42 to 50 |
| **And crowding judged by the wait for a core** (c679b3d) | | 61 to 64 |

Two deputies were ahead by 5% to 10% in most pairs, for a tenth more CPU: the loop then queues for the same lock
to read. On a quiet 32-core machine they made 24 to 28 against 25 to 38 with one, before the last row's fix.

The deputy polls, since waking it would cost what it saves. It comes on duty when these calls take 35% of a core,
so one faulting thread never has one. When it is behind, the loop runs the oldest task itself, which shares the work
evenly and means that a deputy without a core delays one task at most.

## Crowding

On quiet machines the deputy at first gained nothing, which was the opposite of what I expected. It and the loop
stopped polling once they had been preempted twice in 4 ms. But on an idle VM the scheduler takes a halted core for
a busy one, and runs a woken thread on its waker's core: the deputy was preempted 4,000 times a second, and
waited for only 5% of its time.

Quiet 8-core VMs, two runs each. The last three columns have one thread a job, under the test conditions, and give
faults a second and the median wait in µs.

| Crowded when | 16 threads | 1 job, 8 busy loops | 4 jobs, 4 busy loops | 8 jobs |
|---|---|---|---|---|
| Preempted twice in 4 ms | 41,600; 50,000 | 3,940; 3,990 (194) | 15,100; 15,200 (214) | 26,800; 26,800 (248) |
| Waiting a tenth of the time | 59,100; 60,900 | 4,010; 4,070 (190) | 14,700; 16,400 (211) | 28,000; 29,200 (223) |
| **A fifth** | 63,500; 63,400 | 4,250; 4,040 (190) | 16,000; 16,800 (186) | 28,000; 28,700 (211) |
| A third | 64,800; 67,800 | | | |

The busy loops lost 1% to 3% of their CPU by it.

## What else was tried, or went wrong

- The deputy freed its tasks, and both threads then slept on the heap's lock: 1,200 to 3,600 times in a run. The loop
  now frees them.
- Every short message went through the deputy, so a push could overtake the release of the same page. Only requests
  for pages do now.
- A request's 150 µs must count from when it really leaves, so the deputy stamps it again. A test holds that.
- Holding guesses back until they fill a message, with a window of 128 instead of 48, took kraken2 from 7.3 and
  7.0 s to 6.9 and 6.7 s over 24 lenders, and its p99 wait from 0.8 to 1.3 ms. minimap2 and bwa did not change.
  The scout's reports already come in bursts, so it saved only a tenth of the requests. It was not kept.
- I suspected that polling slows the night's other jobs through shared cores. One night each on a 32-core VM, with a
  4-core emulator beside them, gave 1,500 jobs an hour as it is, 1,474 without the loop's polling, and 1,570 with
  neither polling nor deputy. Nights of one build differ by more than that, so nothing was changed.
