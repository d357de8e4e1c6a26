# When the disk is quicker than a lender

**Result.** The owner times both its disk and its lenders, and borrows only for the reads that the disk cannot take as quickly.

**Extended** by [shard-links](shard-links.md), for a disk whose reads queue for the loop.

## Problem

With `--disk nvme`, lending made jobs 7% to 57% slower on a loaded machine, and the README told users
to turn it off. A lender answers in 150 µs and that disk in 100, and a lent page also costs a push and
two passes of the cipher. The owner has to find out which is better by itself.

Times below are seconds on quiet 8-core VMs under the test conditions, with `nvme`.

## The disk's path came first

The first version chose the disk correctly, and made kraken2 slower: 11.3 s against 7.0 with lenders.
On a quiet machine `--lend off` had been the slower one all along. Each read woke a worker thread,
which then woke the loop, and neighbours were merged over gaps of up to 32 pages, as suits a hard disk.

| kraken2, `--lend off` | Simulated `nvme` | The VM's real disk, direct I/O |
|---|---|---|
| Worker threads, gaps read over | 10.8, 9.8, 10.2 | 12.1, 12.2, 11.6 |
| **Linux AIO from the loop, no gaps while the disk is quick** | 6.3, 5.7, 5.6 | 9.3, 9.7, 8.1 |

io_uring would do as well, but sites turn it off. AIO is asked not to wait, and whatever it refuses or
cuts short goes to a worker, as do long reads, writes, and files on other devices. The simulated disk
takes the same path and still pays its model. The loop no longer submits the
batches itself: see [bug-hung-disk-stops-daemon.md](../bugs/hung-disk-stops-daemon.md).

## The choice

A switch between two modes cannot use both sources, and a model of the disk would have to be told its
parallelism. So each set has a window, as a network sender does: the pages that may be on their way from
the disk although lenders could serve. A read that takes no longer than lenders would have widens it,
and a later one narrows it. A slow disk has no window and a saturated one a small one. Only a fetch that
overflows the window earns a push, so pages go to lenders at the rate at which they are wanted there.

It is kept for each set, since a mapped index may lie on a file server while the heap is on flash.
A set starts out borrowing: a wrong guess that way costs some pushes, and the other way minutes of
refilling. A heap is written before it is read, so it times one read of an older page now and then.

| Lenders are allowed | Sealed, mapped kraken2, two VMs | Real disk and nodes on loopback |
|---|---|---|
| **1.5 round trips, and 7 µs a page in flight** | 7.3, 7.8 | 7.2, 7.6 |
| 1.25 and 4 µs | 7.6, 8.8 | 7.3, 7.3 |
| 1.1 and 2 µs | 8.0, 8.2 | 7.1, 7.2 |
| `--lend off` | 6.0, 6.8 | 8.5, 9.6 |

The real disk is about as quick as a lender there, and the owner uses mostly lenders, which is right.

| `bench/run micro nvme`, three runs | Lending | `--lend off` | Always borrowing, at 61861c5 |
|---|---|---|---|
| kraken2 | 4.4, 3.9, 4.0 | 4.4, 4.1, 4.0 | 7.9, 7.2, 7.1 |
| bwa | 9.3, 8.9, 9.0 | 8.8, 9.0, 8.9 | 12.0, 13.0, 10.7 |
| minimap2 | 4.0, 4.1, 4.1 | 3.9, 3.9, 4.2 | 5.4, 4.7, 5.1 |

The first two columns are of ee23541, which has other gains too. With the choice alone, `hdd` lost
nothing: 7.7, 12.2 and 5.0 s in medians of three, against 7.7, 12.4 and 5.2. NBD reads were 5% to 10% fewer,
at over 80 times `--lend off`; about 2% of that went with the shorter time slice, and the rest was not found.

## What failed

- Pushes' round trips stood for a lender's speed. They queue behind each other, so a refill made a
  disk of 500 µs look quick. Now only probes count, and short ones more.
- A fault's read overtakes a refill, yet was allowed the time of that backlog. Now only a read that
  beats one bare round trip can open the window.
- Late reads of a saturated disk closed the window altogether, and the disk then stood idle between
  samples: it served 4% of the faults. A read that is late only by its queue now leaves one place.
- Samples that waited behind the heap's own writes counted against the disk. They no longer do, but the
  first 1,000 to 3,600 pages of a heap are still pushed in vain.

## Sealed files

With `--lend off` a seal is ignored, and a page that is read again is checked by a checksum on the
loop. With lending each read went to a thread for SHA-256, so sealed files were still slower.

| kraken2 `--memory-mapping`, sealed | Lending | `--lend off` |
|---|---|---|
| One check, one hand-off | 9.3, 8.5, 7.9 | 6.8, 6.9, 6.3 |
| Checks of one turn together (96bbd9c) | 7.3, 7.8 | 6.0, 6.8 |
| **And a MAC of pages that have matched** (ee23541) | 4.2, 4.3, 4.1 | 3.9, 4.2, 4.2 |

A plain checksum would not do, since a page that passes may be given to other users, and a file server's
other clients can rewrite the file. Keeping the seal's digests would take 0.4% of the file.

## A sealed file in the heap

kraken2 without `--memory-mapping` was still slower on a sealed index. Its heap holds the file at an odd offset, so each
fault reads and checks two pages and shifts them, on a loop that is busy all the time.

| Option | Lending | `--lend off` |
|---|---|---|
| As it was | 6.9, 6.5 | 5.1, 4.4 |
| [Freed frames stay resident](streaming.md) | 5.0, 5.0, 5.8 | 4.2, 4.4, 4.3 |
| And lenders are allowed 14 µs a page instead of 7 | 4.9, 5.0, 5.8 | |
| Resident frames again, in a later hour | 5.3, 6.1, 5.5, 5.8 | 4.7, 5.1, 5.2, 4.6 |
| And the file moves to the scratch once it has been read once over | 4.9, 5.2, 4.8, 5.1 | |
| **Three times over** | 4.7, 5.0, 4.9, 5.2 | |

The move was there already, for when a writer appears. Waiting until the dearer reads have cost about as much as the copy
spares a short job the writing, and needs no guess when the job calls `read`, before the node has timed anything. The file
must be on the scratch's own disk, or pages could move to a slower one.

Not built: declining to share on a quick disk, which makes every job write its index; and reading 12 KB with a MAC of the
shifted page, which needs a second table and by the profile saves about half of the difference.
