# Giving way to programs that pagelend did not start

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

## Open: the third row

I blamed the loss of huge pages, since guests are dropped 8 KB at a time. That is wrong, or not all:
70 of 263 huge faults fell back with the daemon running, but 144 did with it stopped, which was fast.
There was no compaction stall, major fault or reclaim. The time is the program's own CPU, mostly in
its last third. It may be the emulator, which is very slow to write to memory that once held code,
but I have not shown that. KVM did not boot a guest on this machine. The target of 10% has to be
measured on a real VM with huge pages on, and is not yet met by any figure here.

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
