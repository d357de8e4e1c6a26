# Shared images are off by default

**Result.** In 0.3.0 a job had to ask for shared images, since changing over to one could disturb a program.

**Replaced** by [images-and-imports-by-default](images-and-imports-by-default.md).

## Why

A process changes over to an image, and back at each write, whenever other jobs make that worthwhile. A default must be right for a program that nobody
has examined, and testers' lists of what then goes wrong had not run dry.

At first each change stopped the threads, which changed the results of system calls. [Most processes are no longer stopped](../bugs/holds-of-threads.md), but one
with raw memory calls or much code still is. And a heap that has become a file's mapping is not quite the same memory. It
[lost its locks, and could not be left after `mseal`](../bugs/marks-and-limits-at-a-replacement.md). Those are mended, as is what raw calls did to it, [even from generated code or a swapped plugin](../bugs/search-goes-stale.md). These are not:

- A `prlimit` from outside that leaves a sharer no addresses at all ends the job at its next write.
- So does a write while a device reads that heap. `test_a_sharer_writes_to_a_heap_that_a_device_reads` in `tests/kernel` is expected to fail.

| Option | Verdict |
|---|---|
| Share only mapped files, which never change back | The first change-over still stops some programs' threads, whenever another user's job starts. |
| Delete images | Several jobs on one index would have no way to fit a node. |
| **Off unless the job asks** | Chosen. `test_a_job_that_does_not_ask_shares_no_image` shows it. |

An [entry](listed-programs.md) can turn them on for one program, and a report says when two processes would share.

## Cost

These are the figures from when images were built, in [one-copy.md](one-copy.md) and [forked-heaps.md](forked-heaps.md).

| At 1.4 times a node of 1 GB | Private pages | One image |
|---|---|---|
| Four kraken2 jobs | 15.3 s | 10.9 s |
| Four bwa jobs | Over 120 s | 35 s |
| Eight forked workers | 46 to 48 s | 28 s |

An index that fits its node is still the kernel's, and shared as without pagelend. Lenders still keep one copy of a sealed index.
