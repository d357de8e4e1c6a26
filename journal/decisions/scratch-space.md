# Reusing the space of a job's heap on disk

**Result.** A partly dead segment of a heap's file is filled in place, with its live pages fetched from lenders. That is four times as quick as writing each hole.

## Problem

Dirty pages are written in batches of 1 MiB, because a request costs a hard disk 8 ms whatever its
size. Each rewrite leaves a dead slot, and the file may take only twice the live data plus 64 MiB.
While a program rewrites its heap in order, whole segments die and are simply used again. When it
writes at random, none ever empties: at twice the live data, the emptiest is still about a fifth live.

A slot's number is also the page's name on lenders, and sits in the page tables of every process that
shares the page since a fork. Moving a page therefore means a table from name to place, or a way to
find all those entries.

## Options

Sixteen threads add to random words of a heap of incompressible data, on a 64 MB node with 23 lenders,
under the test conditions. Updates a second over 6 s, after 8 s of warming up. One run each, on a
machine with other work. At 1 GiB the file had only just reached its limit.

| How a partly live segment is filled | 128 MiB | 1 GiB | Disk reads, 128 MiB |
|---|---|---|---|
| One write for each run of dead slots | 7,500 | 2,800 | 0 |
| Read its live pages from disk, write the whole segment in place | 19,400 | 10,300 | 1,010 |
| The same, with the live pages fetched as read-ahead | 23,500 | 15,700 | 15 |
| **The same, asking lenders for 5 ms and then the disk** | **31,600** | **17,600** | 22 |

The last row ran later, at about half the machine's load, so only its distance from the first two is
sure. The first and third were changes of a dozen lines, made for the measurement. The second was the
first version, and 173aef7 replaced it.

Two more were not built for the heap:

- **Moving compaction** reads and writes the same live pages as filling in place, and renames them
  too. Volumes need it, since they must not write over saved data. There it gives 10,800 random
  writes a second from disk and 17,300 with lenders' copies, the same gain as above.
- **Always appending, and punching out dead slots**, would win on the simulated disk, where freeing
  space is free. On a real file system it leaves the free space in 8 KB crumbs, so the appends stop
  being sequential. The owner's tables, which are indexed by slot, would also grow without bound.

## Choice

Fill in place. The file grows first, so programs that rewrite in order never fetch anything: MEGAHIT
refilled 8 segments in 1,025 writes. Holes are punched only when the heap shrinks.

Fetching as read-ahead was dropped although it is shorter. Read-ahead waits for a silent lender, the
node's memory waits for the write, and so every fault would have waited too.

## What went wrong

- The first version read from disk because "the disk has every page". That made each batch two
  requests, and it took a benchmark with random writes to show it. None of the five programs does.
- A half-full batch can hold the very memory that would fill it. It is now written when memory waits,
  no other batch is under way and nothing has been added for 2 ms.
