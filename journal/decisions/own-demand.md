# Giving way to programs that pagelend did not start

**Result.** Hosted pages are `MADV_FREE`, so the kernel can always take them. The node also watches `MemAvailable` less `Mapped`, and gives memory back in whole huge pages.

Hosted pages are `MADV_FREE`, so the kernel can always take them, and nobody is killed. But a page
taken that way turns to zeros silently: its owner wastes a round trip on it, and the lender goes on
offering memory that it has not got. So a real node also watches the machine and drops pages itself.

## What to watch

- `MemFree` is near zero on any machine that has read files, so a node would never lend.
- Pressure stall information reports harm that has already been done.
- `MemAvailable` less `Mapped` is what I chose. Lazily freed pages count as available, so the figure
  does not move as guests come and go, and there is no loop to tune. In Linux 6.1 it stayed between
  562 and 582 MB while the hosted pages grew from 81 to 364 MB. Mapped files are taken off because a
  plain `kraken2 --memory-mapping` has all its demand there.

The same sum is made for each cgroup limit above the daemon. The interval is the margin divided by
8 GB/s, from 20 ms to 1 s. An idle node, with this watch, uses 0.05% of a core.

## What it does

`tests/kernel/in_guest.py`, on Debian's 6.1 in an emulated guest of 900 MB, on the shared machine at
a load of 40 to 100. The lender hosts about 350 MB, and a plain program touches all but 150 MB of
what was available. Stopping the daemon gives the design without a watch.

| Huge pages | Daemon | Empty lender (3 runs) | Full lender | Zeroed pages fetched |
|---|---|---|---|---|
| never | running | 4.3 to 8.7 s | 4.3 s | 0 |
| never | stopped | 4.9 to 8.4 s | 4.9 s | 16,127 |
| always | running | 2.7 to 5.5 s | **21.1 s**, and 23.9 s in another guest | 0 |
| always | stopped | 3.0 to 4.6 s | 3.6 s, and 4.3 s in another guest | 14,736 |

The program was never killed. The owner's heap was right in the five guests that got as far as
checking it; the 3.6 s one ran out of time first. The watch does its job: the
kernel reclaimed nothing, and no fetch was wasted.

## The third row

I blamed the loss of huge pages, since guests are dropped 8 KB at a time. That is wrong, or not all:
70 of 263 huge faults fell back with the daemon running, but 144 did with it stopped, which was fast.
There was no compaction stall, major fault or reclaim. The time is the program's own CPU, mostly in
its last third. It may be the emulator, which is very slow to write to memory that once held code,
but I have not shown that. KVM did not boot a guest on this machine.

## On real VMs

VMs of 2 cores and 8 GB with Linux 7.3, one run on each. The lender hosts 3.7 to 5.1 GiB, and a plain
program touches 6.3 GiB that it has marked `MADV_HUGEPAGE`.

| Lender | Time (3 VMs) | Compaction stalls | Pages migrated |
|---|---|---|---|
| Empty, straight after another such run | 0.4 to 0.6 s | 0 | 0 |
| Empty, 35 s after another such run | 12.0 to 13.5 s | 0 | 0 |
| Full, daemon running | 7.7 to 9.5 s | 1,378 to 2,086 | 650,000 to 940,000 |
| Full, daemon stopped | 7.3 to 8.4 s | 1,510 to 2,230 | 700,000 to 1,050,000 |

A first trial lacked the second row, and seemed to show a program slowed 20 times. But the host takes
back memory that a guest leaves free, and touching it again costs about 2 s a GiB, which hides the
cost that was sought. Two things do show. The emulator's sixfold gap between a running and a stopped
daemon is not there. And on a full lender about half of the huge pages have to be compacted first,
which cannot be free: against 0.5 s, the 10% is probably missed. With small pages, 4 VMs took 4.3 to
8.4 s when empty and 6.9 to 8.5 s when full, with the same doubt. It needs bare metal.

## Whole huge pages

It did not need bare metal. Touching all free memory just before a run gets it back from the host, and
an empty machine then gives 7.1 GiB of huge pages in 0.35 s nearly every time. Against that, a full
lender took 3.1 s: the miss was not 11% but eightfold.

A toy lender showed which design could work. It holds 85% of the memory, marked `MADV_FREE`, and either
stands still or frees 2 MB at a time whenever less than 600 MB is free. Four VMs, four runs each:

| The lender holds | It | Program with small pages | With huge pages |
|---|---|---|---|
| Small pages | stands still | 3.7 to 5.9 s | 4.1 to 6.1 s |
| Small pages | frees extents | 3.6 to 5.3 s | 0.9 to 2.7 s |
| Huge pages | stands still | 2.6 to 4.2 s | 0.6 to 1.3 s |
| **Huge pages** | **frees extents** | 2.7 to 5.0 s | 0.35 to 1.0 s |

So extents alone are not enough: the lender itself must hold huge pages. Freeing one cell would split
one, and ordinary churn would soon split them all. Hosted pages are therefore kept packed. A gap is
left for the next push, and once there are two extents of slack the last pages move into the gaps. A
copy of 8 KB replaces a system call and a later page fault. Small nodes pack too, in small pages.

Under slow demand the oldest pages still go first. Under sudden demand, copying would write into
extents that the kernel has just taken, so the last pages go instead, whatever their age.

| Design, program with huge pages | Runs | Daemon running | Stopped |
|---|---|---|---|
| Scattered small pages (61861c5) | 12 | 3.07 s | 4.3 s |
| Packed huge pages, freed as they are dropped | 2 | 0.51 s | 0.58 s |
| Memory freed first, bookkeeping after; a look every 2 ms | 12 | 0.43 s | 0.64 s |
| **The same, and the first look counts `keep_free` out** | 12 | 0.43 s | 0.65 s |
| Empty machine | 24 | 0.37 s | |

The daemon uses 0.1 s of CPU for 6 GiB, and the owner's refill next to none, so holding refills back had
nothing to gain. What remains of the miss is mostly in the last 250 MB, where the kernel falls back to
small pages: the two nodes' tables and the owner's job are on that machine too. A program that took
6.6 GiB instead ran in 0.33 s, as on the empty machine, in both of two runs.

With small pages the running daemon became slower on these VMs, 3.70 s against 3.36, and the stopped one
quicker, 2.84 against 3.06. Timed by 128 MB, the program runs at the empty machine's 50 ms with no
reclaim, but for two stalls of about 0.4 s, the first two seconds in. That is the host's rhythm: it takes
whole free blocks, which the daemon now leaves and before did not. An empty machine loses as much.

The cost is that a huge page can take long to get. With the page cache full and scattered, one took
0.4 ms in the median, 4 to 5 ms at p99 and up to 24 ms, during which the lender serves nothing. Small
pages took as long in all at p99, but never over 0.4 ms for 64 KB.
