# What a fault costs

## Problem

After [workers](../decisions/workers.md) and [lines](../decisions/lines.md), four figures were worse than those of 0.1.0: one thread's fault, a crowded machine, bwa
with one thread, and the longest wait. Many threads of dependent reads were still far from twice kernel swap.

The machines are AMD EPYC VMs with Linux 7.3 that ran nothing else, of 8 cores unless it says 32. They drift by up to 40% within minutes, so
only neighbouring runs compare. The drivers are `bench/run micro latency crowded threads unmap nvme` and `bench/run night --quarter`. Variants
were switched by throw-away patches, and run by a throw-away copy of those rows, with a node of 512 MB in place of 2 GB for 32 threads.

## Results

Alternated runs. The night is of d6da75a, and the rest of 348fcc1.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| One thread's fault, median µs | 173, 179, 181 | 175, 182, 191 | within 3%: met twice in three |
| Its p99 | 263, 301, 309 | 296, 335, 371 | |
| A crowded machine, thousands of reads a second | 405, 399, 463 | 388, 374, 423 | 1.5x: missed, and still 4% to 9% slower |
| 32 threads on 2 GB, thousands of faults a second | 17, once | 92, 90, 86 | Twice kernel swap's 57, 61, 57: missed, at 1.5x to 1.6x |
| A quarter night, jobs an hour | 327, 354, 334 | 341, 350, 360 | 1.4x: missed |
| Its CPU beyond the programs' own, s | 410, 341, 392 | 317, 328, 289 | half: missed, at 0.8x |

Three more pairs of 32 threads, at d6da75a, gave 87, 90 and 118 against swap's 54, 63 and 62. Swap is the kernel's, to a ramdisk behind the same delay, and its driver is not in this repository.

MEGAHIT takes 60% of the quarter night's time, at 1.4 times its plain run, and its last job ends the night. So that night could gain at most about 1.4x, and it has little of the full one's
cold start. kraken2 falls from 14 to 5 s in it, and SPAdes from 37 to 31. bwa takes 27 s against 25, and minimap2 13 against 10: both try lines, and give them up. A quarter night without polling or workers
saved the owners 26 s of their 141, and bwa took 39 s instead of 33.

## The regressions

| Symptom | Cause | Cure |
|---|---|---|
| One thread made 13,600 and 13,000 reads a second, against 16,100 and 16,300. With `--lines off` it made 15,800 and 16,100. | Lines must double a calm process's pace. But the pace was a mean that started at zero, and loads were patched as soon as it passed 1,000 a second. Anything doubled that, so lines stayed for ever. | The pace is measured over whole reviews first. A calm process is also tried again more seldom, since the tries alone cost 6% of a short run. |
| The crowded machine missed a sixth more often. | Lines again: 17.0% of the reads waited, against 14.0% with whole pages. A page stays and teaches the replacement policy, and a line does neither. | The true pace was not enough. It was often taken while the job's victims were still dirty, and then seemed to double. So a calm process must also wait for under 80% of its lines. |
| bwa took 27 to 32 s where 0.1.0 took 19. | Its scout was in debt, and rested. | See below. |
| A fault waited 43 to 70 ms after a `munmap` of 1.4 GB, as it did in 0.1.0, and up to 400 ms in a large night. | Faults wait while the node follows the call. Clearing the entries was a small part of that, and freeing their slots on the disk and at lenders was the rest. | Slots are freed afterwards (3f9fe08): 8.7, 7.0 and 7.1 ms. The night's own 400 ms were not reproduced alone. |

Eviction is dearer too, since it checks for references: the agent takes about 16 µs of a crowded fault, against 11 in 0.1.0.

The wait after `munmap` still grows with the heap, by 5 ms a GB. Serving faults outside the range meanwhile would end that, and was not built: the
loader would have to know every queued change's range, and keys are reused as chunks go.

### A scout in debt

bwa's scout needs 300 to 450 µs for each page that it finds, and a page was worth four waits, or 480 to 660 µs. So its account was a random walk that
began near ruin, and a ruined scout got single runs, which are cold and find a fifth as much. kraken2's fell into that trap once too, and took 49 s instead of 9.

| bwa on 64 MB, beside busy loops | s | All CPU, s |
|---|---|---|
| 0.1.0; with the worth falling from a load of 35%; from 100% | 19.3; 26.5; 19.3 | 46; 43; 45 |
| Sealed. Falling from 75%, and trials of many runs in a row | 31.9, 26.0, 29.1 | 51, 49, 46 |
| **And a page worth six waits** | 19.8, 20.1, 19.3 | 45, 45, 44 |

A resting scout saves no processor time, since the node polls for as long as the thread waits. The first step alone did nothing in a night: I had blamed
the load, and it was only one of the ways into debt.

## Many threads

On 8 cores a line that a thread waits for takes 55 to 70 µs of CPU, and the machine is four fifths busy.

| Who | µs | Of which |
|---|---|---|
| The loop and its workers | 28 to 35 | 40% in two interrupts that wake a sleeping core, the lender's and the thread's; 15% in the rest of `sendto`; 20% polling. Receiving and decrypting are 4%. |
| Lenders | 14 to 20 | 39% sleeping and waking, 35% `sendto`, 4% finding the line |
| The thread | 12 to 15 | Sleeping and waking |

So workers that receive and decrypt, or fetches of 4 KB, have nothing to gain here, and were not built. Nor were threads that fetch for themselves, which would need a key.
What is left is to avoid wake-ups. Thousands of faults a second, with scouts off:

| How a thread waits | 32 threads, 8 cores | 32 threads, 32 cores | 8 threads, 8 cores |
|---|---|---|---|
| **On a futex, which a worker wakes** | 80, 74 | 119 | 34 |
| It yields in a loop, so that nobody wakes it; with one worker for the requests | 41; 52 | 38 | 25 |
| It sleeps by its own timer for a round trip, and is woken only if the line is later | 70, 69 | | |
| The same, and then yields for 20 or 30 µs | 58 | 94 | 29 |

Yielding threads share the cores of the loop and the lenders, which then wait behind them, and it takes 90 to 500 µs of CPU a fault. A timer costs a VM as much as the
interrupt that it saves, and a thread that wakes too soon pays for both. Ordinary time slices for the daemons, short ones for workers, and workers that spin without yielding changed nothing or lost.

The limit is 32 threads over a round trip of 150 µs, or 213,000 a second. The median wait is 225 to 290 µs, and 32% of the reads miss where 28.6% must.

Lenders could sleep by a timer between requests, and spare the sender its interrupt. A local cluster would hide that delay inside its 150 µs, and a real network would not, so it was not tried.

## A crowded machine

A whole page takes 140 to 160 µs of CPU there: the owner 75, the lender 38, the thread 25 and the agent 16. The two interrupts are 28% of the owner's part. Two fifths of it, and half of the
lender's, is our own code with cold caches, in which no function has 5%. Thousands of reads a second, three alternated rounds:

| | |
|---|---|
| 0.1.0 | 303, 277, 279 |
| Whole pages | 335, 320, 303 |
| And a loop that never polls | 345, 353, 337 |
| And it sleeps for 60 µs after each turn, so that faults and replies gather | 318, 327, 356 |
| Lines, with the seats looked at every 100 µs and one page in eight fetched whole | 320, 336, 361 |

Those are runs of 2.5 s, with lines off. In the row's own 8 s, 0.1.0 is ahead. It then misses 4% less, since we try lines a few times, and its CPU a fault is the same as ours.

Gathering saves a tenth of the owner's time, and gives it back as idle cores, since each job has only four threads. `SCHED_BATCH` gained up to a fifth, and lost three quarters beside programs that compute.
Link-time optimization gave 383, 351, 334 and 353 against 398, 359, 365 and 328. A line is a quarter cheaper than a page and misses a fifth more often, so the two are level. The 1.5 times that was
wanted needs a fault without its four wake-ups, or a policy that sees hits: an ideal one would miss on 9.5% of the reads, not 13.5%.

## A quick disk

A node with `nvme` read its disk, and so never had lines, which only lenders give. Now a process that reads 40,000 scattered pages a second from it is tried with lines, and a set borrows for as long as lines are asked of it.
At 12,000 a second minimap2 was tried too, and took 7.6 s against 6.5.

| Seconds, with `nvme` | Lending | `--lend off` |
|---|---|---|
| kraken2 | 4.1, 4.0, 3.5 | 9.2, 12.5, 10.5 |
| kraken2, mapped | 3.7, 4.2, 3.4 | 9.5, 9.9, 12.9 |
| minimap2, which stays with the disk | 7.0, 8.0, 7.4 | 8.6, 7.4, 6.9 |

Lenders are filled during the trial, which lasts under a second. A node of many gigabytes cannot fill them in that time, so it may need several trials. That was not measured.

