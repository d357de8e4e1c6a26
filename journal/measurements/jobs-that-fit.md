# Where a job that fits loses time

**Result.** Each process waited 20 to 110 ms as it attached, while the node searched all its code for raw calls, twice. The search now takes a third or a quarter of that, and finds the same.
It is the largest cause that was found, and does not explain all of the loss. [Timed afterwards](real-programs.md#jobs-that-fit), the median just meets its target, and the worst programs still miss theirs.

## Problem

A job that fits may be 3% slower than a plain run in the median, and 10% at worst. Release 0.5.0 had +2% and +23%, on six of the benchmark's programs.
Shortly before 0.6.0, a quiet machine gave +7% in the median, +36% for MEGAHIT, +31% for SPAdes and +22% for g++. These jobs last a few seconds.

All figures below are from a VM of 32 cores at a load of 90 to 150. So counts and CPU times mean more than wall times.

## What it was not

| Guess | Finding |
|---|---|
| The jobs are paged after all | MEGAHIT and SPAdes had no takeover, and no fault reached the pager. |
| More page faults | MEGAHIT had 59,540 plain, 61,378 under 0.5.0 and 61,591 now. SPAdes had 103,029, 106,527 and 106,821. |
| The hooks use the time | The agent's code has 0.5% of g++'s samples. The kernel's share rises from 11.1% to 13.2%, as under 0.5.0. |

## Causes

`cc1plus` on an empty file used 17 ms of CPU time, and never took less than 109 ms. `strace -tt -T` showed two waits.

1. **The search.** Since [the fix for raw `mprotect`](../bugs/raw-mprotect-undone.md), a process waits for it as it attaches. It made one pass for `mprotect` and one for signals.
   For the 22 MB of code in `cc1plus`, `memmem` with a pattern of two bytes took 55% of the daemon's samples.
   Around each real `syscall` instruction, 8 KB are decoded, and each instruction went into two trees. That cost every OpenMP program 70 ms, since libgomp makes its own futex calls.
2. **`membarrier`.** Registering waits for the kernel's grace period once a process has a second thread, which took 19 ms. A program with large static data attaches before that constructor had run.

## Cure

One pass looks for both kinds of call, and the two separate ones follow only if it finds any. It uses the agent's SSE2 search for the two bytes, and a flat table instead of the trees. The registration comes before the agent's start.
The changes were measured only together. The old and the new search gave the same verdicts at 2,839 finds in nine files, which include libc, libgomp, libcrypto and `cc1plus`.

One start of a program, in ms: the least wall time of 20 runs, and in brackets the daemon's mean CPU time.

| Program | Plain | 0.5.0 | Before | After |
|---|---|---|---|---|
| `cc1plus` on an empty file | 9 | 39 (2) | 127 (80) | 37 (17) |
| `spades-core` without arguments | 3 | 9 (1) | 102 (109) | 39 (33) |
| An empty OpenMP region | 1 | 4 (1) | 70 (77) | 22 (24) |
| `python3 -c pass` | 20 | 26 (2) | 44 (18) | 30 (6) |

The daemon's CPU time for one run of the benchmark's job, in ms. Most of what exceeds 0.5.0's is searches, for which a process waits.

| Job | 0.5.0 | Before | After |
|---|---|---|---|
| MEGAHIT | 80 | 820 | 240 |
| SPAdes | 190 | 800 | 340 |
| g++, 12 files | 280 | 1,290 | 560 |

MEGAHIT and SPAdes start their programs in turn. Against the plain runs of 0.5.0's figures, 2.8 and 3.9 s, the saving would be about 20 and 12 points. That is an estimate, and a quiet machine searches faster.

## What is left

| Cost | Size | What could cure it |
|---|---|---|
| The same libraries are searched for each process | 20 ms for libgomp, and 15 for `cc1plus` | Remembering a verdict for each file. It must notice a file that has changed, or a wrong verdict lets eviction undo a call. |
| The agent searches the program's own file too | About 8 ms for `cc1plus`, as in 0.5.0 | The same |
| Each file that is opened for reading is looked at, for a seal beside it | Seven more system calls. One compilation makes 7,552 calls plain, 10,991 under 0.5.0 and 13,415 now. | Not tried |
| In a program with threads, each hook [asks for the ignored signals](../bugs/hook-lets-ignored-signal-through.md) | SPAdes makes 27,000 `rt_sigaction`, 19,000 `rt_sigprocmask` and 5,800 looks for a seal, among 169,000 calls. Under `strace`, its threads met a held lock 1,900 times. | Not tried |
| `pagelend run` itself | 15 ms, as in 0.5.0 | |

SPAdes was already 23% slower under 0.5.0, which had no such search. Its 2,800 mappings of small files, under one lock, are the likely cause. That is not shown.
