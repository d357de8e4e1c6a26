# Shared images are off by default

## Why

A process changes over to an image, and back at each write, while the node [holds its threads](bug-holds-of-threads.md). A hold ends a
blocked system call as a signal would. The agent finishes the common ones, but a tester of shared images found seven more whose result changed,
with two forked workers and no fault. One of them made a broken TCP stream pass for a clean end. A default must be right for a
program that nobody has examined, and that list had not run dry.

Rarer things end a job only if it has images: a tight `prlimit` from outside, a write under a debugger beside an unmap, and a raw `fork`
that writes to a shared heap.

| Option | Verdict |
|---|---|
| Share only mapped files, which never change back | The first change-over still holds the threads, whenever another user's job starts. |
| Delete images | Several jobs on one index would have no way to fit a node. |
| **Off unless the job asks** | Chosen. `test_a_job_that_does_not_ask_shares_no_image` shows it. |

The choice is a record of its own kind, so it lasts through a restart and the format stays 1. A job that was started under 0.2.0 keeps the
images that it has, and gets no more.

## Cost

These are the figures from when images were built, in [one-copy.md](one-copy.md) and [forked-heaps.md](forked-heaps.md).

| At 1.4 times a node of 1 GB | Private pages | One image |
|---|---|---|
| Four kraken2 jobs | 15.3 s | 10.9 s |
| Four bwa jobs | Over 120 s | 35 s |
| Eight forked workers | 46 to 48 s | 28 s |

An index that fits its node is still the kernel's, and shared as without pagelend. Lenders still keep one copy of a sealed index.
