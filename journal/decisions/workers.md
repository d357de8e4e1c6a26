# Workers beside the loop

**Result.** A pool of threads beside the loop sent datagrams, installed pages and woke threads. bwa and minimap2 gained 7% and 10%.

**Replaced** by [shards](shards.md) and [serving threads](serving-threads.md).

## Problem

The daemon's one thread was full at 45,000 to 80,000 pages a second, and a 10 Gb/s link carries 152,000. In a profile
of 32 threads of dependent reads, 45% of the loop went on two calls that rouse a sleeping core: the request to a lender
and the wake-up of the job's thread. [The deputy](deputy.md) took a share of those, and nothing else.

All figures are from one 8-core VM under the test conditions, and are single runs unless several are given. Its speed
swung by up to 40% within minutes, so only neighbouring runs can be compared. Variants were switched by throw-away patches.

## What one userfaultfd allows

A throw-away program with 32 faulting threads, a delay of 150 µs, no network and no eviction:

| Threads that copy and wake | Thousands of faults a second | A wake-up, µs |
|---|---|---|
| 1 | 64 to 77 | 9 to 11 |
| 2 | 85 to 131 | 11 to 19 |
| 4 | 83 to 108 | 29 to 38 |
| 1; 2, with idle cores polling (`/dev/cpu_dma_latency` held at 0) | 157; 173 | 2.5; 5.5 |

The ranges cover yielding, idle priority, pinning, batched reads and idle-priority spinners on all cores, none of which
mattered. The kernel sends its interrupt under the descriptor's lock, so whole pages end near 95,000 a second here.

Making idle cores poll lifts that ceiling. It gained the real daemon only 10% to 20%, because the loop and the agent are
nearly full by then too, and it burns every idle core of the machine where no CPU figure shows it. It was not built.

## Design

Workers poll three rings: datagrams to send, pages to install and futexes to wake. The loop still receives and decrypts.
That is about 2 µs a page, and moving it would have made every user of a fetch asynchronous. It also leaves all nonces on one thread.

The kernel refuses an install only until its event has been read. So workers pass a gate for each copy, which the loop
closes to read a userfaultfd, and an event withdraws the process's waiting installs. Looking for an event before each read
would need no gate, but one can arrive in between, and a late copy would then outlive a discard. The gate's price is that a slow
copy holds up all reads. It first took a fifth of the loop, so reads are now 20 µs apart while workers have pages.

| 32 threads of dependent reads, 256 MB node | No worker | 2 | 3 | 4 |
|---|---|---|---|---|
| Whole pages, no scouts, thousands of faults a second | 27 | 42, 44, 45, 53 | 40 | 39 |
| Lines | 38 | 83 | 84 | |

Lines need no install, no eviction and no lock that all threads share. With their futexes still woken by the loop they made 47,000.
What is left is the machine: of 8 cores, workers take 1.8, the loop 0.9, lenders 1.4, the job 1.0 and scouts that find nothing 1.0.

## How many

kraken2 with one thread on a 64 MB node and whole pages showed what a careless rule costs.

| Rule | s | Machine's CPU, s |
|---|---|---|
| 0.1.0, with its deputy | 9.7 | 27 |
| No workers | 9.2; 8.1 | 28; 25 |
| One more whenever the loop is 85% busy for 2 ms (75037b2) | 8.9 | 42 |
| 96% for 8 ms, and all leave after a stint to see whether they are missed (863187b) | 7.5; 7.7 | 32; 32 |

A loop with workers takes smaller batches, and so always looks busy. The last step (b1170b3) compares the bytes moved during
each stint with those just before it, and rests workers that gain under 15%. Lines took that job over at the same time, so the step's own
saving was not measured on it. It sends the worker of a sequential pass home: 107,000 pages a second on 1.1 cores, against 113,000 to 126,000 on 2.1 to 2.9.

Spare cores were first judged by the loop's wait for its core, then by the count of runnable threads. Both turned workers off with three
cores idle: the scheduler puts woken threads on their waker's core, and a thread counts as runnable while its core wakes. Idle time is used now.

With eight jobs on eight cores, loops still polled, and the jobs were 7% quicker with polling off in each of three rounds: an overloaded VM is idle for a
quarter of the time. Polling now needs more idle time than that. Asking the same of workers left 32 threads at 58,000 faults a second.

## Results

`bench/run micro threads crowded latency sequential --seconds 3`, alternated, at b1170b3. Lines are on.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| 32 threads, 2 GB node, thousands of faults a second | 26, 22, 24 | 73, 74, 72 | 132 |
| 8 threads | 20, 14, 15 | 13, 29, 31 | |
| A crowded machine, thousands of reads a second | 472, 393, 369 | 382, 392, 330 | 1.5x |
| One thread's fault, median µs | 171, 204, 170 | 179, 178, 181 | within 3% |
| A sequential pass, % of the link | 77, 68, 73 | 82, 75, 78 | 100 |

On the crowded machine a fault takes about 90 µs of CPU, nearly all in the kernel: two datagrams, four threads woken, the copy and the eviction. A job's few
threads ask different lenders, so nothing can share a message. The same reads also miss a sixth more often than in 0.1.0, which [lines caused](../measurements/fault-cost.md).
At 85814f2 four pairs gave 0.80, 0.71, 0.90 and 0.87 times 0.1.0's reads there, and 32 threads on a 256 MB node made 35, 40, 61 and 62
thousand faults a second, the last two beside 35 and 26 thousand for 0.1.0.
One thread's fault was 166 against 167 µs when the pool had just been added, and later pairs scatter from 3% quicker to 10% slower.

With `--link-speed 100 --disk nvme` on a 256 MB node, in thousands of pages a second:

| | `--lend off` | Lending | `--always-borrow` |
|---|---|---|---|
| 32 threads of dependent reads | 64, 65 | 66, 58 | 105, 109 |
| A sequential pass | 79, 93 | 122, 119 | 116, 139 |

The node chooses its disk there, so the first two columns differ by noise alone. That choice times whole pages, and does not know that lenders could serve lines.

## Kept, and not built

- **Early wake-ups** stay. They are 22 µs of one thread's fault of 186.
- **Dropping the daemon's code pages** stays. Without it a daemon has 18 MB resident, and 10.6 MB if they are dropped only after start-up, against
  6.4 MB. A real node shares that code with no other daemon, so it counts against the 10 MB.
- **Allocations on the fault path** were expected to matter, and are 1.5% of the loop. The cost of the tables is cache misses, none above 2%.
- **Several pages to one `UFFDIO_COPY`** was not built: the call's own overhead is about 2% of the loop.
- **Fetching 4 KB** was not built. No measured job of scattered reads came near the link's speed, and lines move less still.
- bwa and minimap2 on a 1 GB node gain 7% and 10% from workers (32 against 35 s, 94 against 104 s, at 75037b2). They move under 30,000 pages a second,
  since each of their eight threads waits for its pages in turn.
