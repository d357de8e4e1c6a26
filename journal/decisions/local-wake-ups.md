# Waking a thread from its own core

**Result.** An idle thread on the faulting thread's own core, a *sitter*, made the wake-up. That saved a fifth of a fault with 8 threads, and nothing with 64.

**Replaced** by [shards](shards.md) and [serving threads](serving-threads.md).

## Problem

The kernel wakes a faulting thread under the userfaultfd's lock, and interrupts its core from there. In these virtual machines that takes the caller 10 to 14 µs, and the core 25 more.
So [one process ended near 70,000 waits a second](../measurements/page-path.md), the loop spun on that lock for 16% to 28% of its time, and a fault of eight threads took 280 µs for a round trip of 150.

## Options

A toy with one handler and a delay of 150 µs, on 16 cores. Single runs: thousands of faults a second, and their median in µs.

| | 8 threads | 64 threads |
|---|---|---|
| The handler wakes | 36; 214 | 58; 1,066 |
| And a spinner of idle priority keeps each core awake | 37; 207 | 56; 1,145 |
| **And that spinner makes the call** | 45; 172 | 114; 522 |

So the cost is the interrupt and not the sleep, which is why spinners had failed twice before. A thread that is woken on the caller's core needs none, and the kernel chooses that core
if the thread last ran there and the caller has idle priority. We preferred that to several userfaultfds for a process, which break `mremap`.

A *sitter* is such a spinner. It only wakes: one that copied could be starved inside the installer's gate. The loop repeats any wake-up that is not reported within 50 µs.
A thread's core comes from its `stat` in `/proc`, which is read again when a wake-up has not preempted the sitter. That was so for one in twenty.

## What it gains by itself

On 16 cores of a busy host, without scouts. Single runs.

| | Without | With |
|---|---|---|
| 8 threads of dependent reads: median µs; thousands of pages a second | 283; 23.7 | 220; 26.9 |
| bwa with `--lines off`, thousands of pages a second | 16.8 | 20.7 |
| Three nodes with four threads each, median µs | 236 to 242 | 255 to 288 |
| 64 threads on 32 quiet cores, with an agent of one thread, % of the link | 30.7 | 30.5, for 15 more cores |

With 3, 5 and 8 threads the median has since been 176, 182 and 200 to 215 µs. A sitter takes 150 to 240 µs of idle time for each fault.

The last two rows are why sitters rest for half a second unless 60% of the waits found one ready and took under 700 µs. They also stay away unless three in four pages are awaited:
a thread behind its scouts waits for the flow, and not for a round trip. Their time counts as idle for the daemon's other choices, or they would send its scouts home.

One or two threads call no workers, and so get no sitters. [Waking early](early-wake.md) now serves two, whose median fell from 202 µs to 186.

## Limits

- **64 threads gain nothing.** With several evicting threads they use 26, 26 and 24% of the link on 32 quiet cores, and sitters rest. Kept on, on 16 cores, sitters were ready for only 66% to 83% of the waits,
  and pages stayed at 49,000 to 56,000 a second. Reading the userfaultfd still took a quarter of the loop, and half of a wait passed outside the span from reading its fault to starting its install. We did not find why the toy does better.
- A job in a pid namespace of its own gets none, since its faults carry that namespace's thread numbers.
- A process cannot end until all of its threads have run. At a load of 160, 2 of 30 runs of a sitter's test took 1.5 and 3.4 s. With a time slice of 500 µs the longest of 100 took 30 ms.
- In a local cluster, other nodes take a node's sitters for load.
