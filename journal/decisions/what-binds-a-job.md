# What binds a job

**Result.** The list of jobs, the live page, the early notice and the report all give the [timeline's](forecast.md) loss. One function, `what_binds` in `src/admin/bound.cc`,
names the cause, and the advice follows from that. Followed, the advice made jobs 2 to over 15 times quicker, but for a quicker disk, which gained little on a busy machine. More threads are never advised, since nothing that the node sees tells when they harm.

## Problem

0.5.0 had two figures and two sets of advice. The list divided the waits for lenders and the disk by those waits and the CPU time, so a job that faulted from the compressed tier showed 14% while it lost 92%.
The report advised more threads to an overlapper that took 1.8 times as long with them, and more nodes to a job at its own `--borrow`.

## The loss

The timeline takes user time for useful, and divides it among as many threads as it has seen busy or waiting. So it must see all waits, or eight threads that each lose 90% look like one that loses 20%.
It now also counts those for pages that the node had (compressed, patched or not yet written, on the loop or on a shard), and for room for a first touch. They stay out of `wait_us`, whose meaning is fixed.

| Job, on a node of 64 MiB | Time | In RAM | Reported loss |
|---|---|---|---|
| Dependent reads of 128 MiB, 1 thread | 18.0 s | 0.2 | 17.8 |
| Updates of whole pages, 8 threads | 19.9 | 0.3 | 19.8 |
| Rewriting 128 MiB, 4 threads | 5.5 | 0.3 | 5.1 |
| Sparse updates of 72 MiB that compresses, 8 threads | 21.7 | 0.9 | 20.8 |
| Reads by lines, 4 threads | 51.7 | 0.5 | 51.1 |

The job of the problem now shows 87% in the list, and 88% in its report.

It is too high for a job that sleeps or waits for a core between its misses, by up to 1 ms a page: one that slept 200 µs between reads showed 96%, with waits of 24%.
It leaves out the kernel's reads of a mapped file that is no index. Counting those needs `/proc/PID/stat`, which can make the loop wait.

## The causes, and following the advice

In order: a mapped file that does not fit, while the job hardly computes; nothing, below a quarter lost; disk reads of over 1 ms that are half of the waits, blamed on what keeps it from borrowing;
a disk that writes for 70% of the time; a link that is 70% full; and otherwise its own waits.

These are three runs each of a small C program, on nodes of 64 MiB with the hard disk. The machine had 32 cores and a load of 65 to 100, so trust only large ratios.

| Cause, and the job | As it was | With the advice | With twice the nodes |
|---|---|---|---|
| `borrow`: random reads, `--borrow 16M` | 11.2–11.5 s | `--borrow 82M`: 1.7–1.9 | 11.3–12.3 |
| `idle_memory`: 192 MiB on 2 nodes | 9.3–10.0 | 6 nodes: 2.6–3.0 | |
| `link`: scans at 1 Gb/s | 5.2–6.2 | 10 Gb/s: 2.3–2.6 | 4.4–5.3 |
| `disk_writes`: rewriting, 1 thread | 5.0–5.2 | NVMe: 3.5–5.0 | |
| The same with 4 threads | 3.1–5.8 | NVMe: 4.3–5.6 | 3.7–5.4 |
| `waits`: dependent reads | 5.3–6.3 | The 161M that it named: 0.3–0.5 | 5.5–6.3 |
| `index`: 200 MiB mapped in a cgroup of 64, NVMe | over 60 | `--index`: 1.8–3.7 | |
| Canu, with a stage of 190 GB on a machine of 126 | refused | `maxMemory=200`: it starts | |

The quicker disk is the weakest result. The hard disk was full, at 900 MB in 5 s, but on NVMe the busy machine bound the job at nearly the same rate, and it was then called `waits`.
A job at `--borrow 16M` on NVMe took 2.2–2.6 s, and is rightly not told to borrow more. `max_borrow` has no advice but memory.

The memory that is named is the job's peak and a quarter, in which it fits. The forecast would often name less, but misses by over 30% at half of its points.

## What failed

- **More threads, for jobs that only read and use all pages alike.** I expected the depth of returning pages to tell them from jobs whose threads each have their own pages. It does not:
  random reads had 0.49–0.54, and threads with 8 MiB each 0.46–0.55. The first went from 18.0 s to 5.5 with 8 threads. The second fetched 1.6 times the pages with 16 threads as with 4, and took 8.3 s for 7.5.
- **"More threads would not help" a full disk.** Sixteen threads rewrote the same memory in 2.1–2.3 s, since each finished its part while that was resident.
- **Blaming writes on an unsealed file that was read into the heap.** Such pages are written whether or not the file is an index. `sort` would have been told to seal its temporary files.
- **A memory of 3 s.** The writes of a job's start outlasted them, and 3 of 9 short runs at 1 Gb/s were called `waits`. With 1 s all 9 were `link`.

## Forks and programs

A page's entry has no bit left, so sharing is counted by the chunk of 1 MiB: relatives point to one count, until one is seen to write or free any of it. The pager's own decisions still count each process's pages.
Four workers on a shared matrix now report 379 MiB for a true 397, instead of 2.6 times that. They still fetch it 17 times.
Writes to pages that were resident and dirty at the fork are not seen, and a new daemon forgets the sharing.

Each program's peak and waits are in a new field, `largest_programs`. Entries of `programs` all have the options' fields, and scripts may rely on that.
