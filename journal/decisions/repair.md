# Getting a lost lender's pages back

**Result.** A lost lender's pages are read back from disk in long runs and lent anew. One mechanism, the *refill*, fills holes of any origin.

**Extended** by [second-copies](second-copies.md) and [recovery-at-size](recovery-at-size.md).

## Problem

A lender's death turns its pages into holes: on disk, and in nobody's memory. Each hole costs 8 ms
when it is next used, which is fifty fetches. A mapped file that has never been read is the same
problem with every page a hole.

## Options

One thread reads a 90 MB heap at random for 13 s on a 64 MB node, under the test conditions. One of
its eight lenders is killed after 5 s. Two runs each, on a machine with other work. The losers were
changes of one or two lines, made for the measurement. With no death the job makes about 13,900
accesses a second.

| Option | Accesses a second | Faults from disk | Disk requests | MB read | Wait p99.9 |
|---|---|---|---|---|---|
| No repair: holes fill as they are used | 2,239; 9,803 | 1,334; 376 | 1,328; 376 | 10; 2 | 15.4 ms; 8.2 ms |
| Refill, pages placed one by one | 12,723; 13,442 | 30; 31 | 165; 166 | 26; 29 | 1.9 ms; 0.9 ms |
| Refill, runs of 32 placed together | 12,965; 13,721 | 12; 10 | 46; 48 | 10; 9 | 1.0 ms; 0.7 ms |

The first run without repair also had about 900 pages that no lender had taken as the job began. So
refill matters without deaths too: a page that was refused once would stay a hole until it is used.

## Choice

Runs of 32 go to one lender, and one mechanism refills holes of any origin.

- A set earns reads: 512 pages for each fault that went to disk, and one for each page that a lender
  lost or dropped. Reading a whole mapped file at its first fault was rejected, since programs map
  thousands of files and touch little of most. With earning, the disk time spent on guesses is about
  that already spent on faults.
- Refill uses the same pending-fetch table as faults. A fault on a page that is being read joins that
  read and promotes it, and no second code path checks versions.
- It runs only while some memory is free. On a full cluster it would displace other owners' pages,
  which they would read back in turn.
- A lost lender's entries are not cleared. They count as holes while it is silent, and are good again
  if it answers, so a lender that was paused for 100 ms costs only what was refilled meanwhile.
- A push holds its frame until a lender accepts it, and tries three lenders. Sending and forgetting
  would free memory 150 µs sooner, and turn every refusal into an 8 ms read.

## Large nodes

With runs of 32, a lost lender of an 8 GB node was refilled at 47 MB/s, against a disk of 200. The
guess was that 256 KB requests were too short, so a large node now keeps up to 8 MB together. That gave
99 MB/s at 8 GB, but only 25 MB/s at 1 GB, where 2,274 pages had found no lender though three had room.

The cause was elsewhere. Each refilled page released its copy at the dead lender, which earned the
owner budget there, and the draws then went to the dead. The refill saw pages that were not placed
and rested, as it should. Without that credit the 1 GB node refills at 111 MB/s.

The rest itself came from real VMs that were short of room. Placement said that memory was free, the
pushes failed, and one job read its index from disk six times over. In the test of that case the
refill reads 207,000 pages without the rest, and under 6,000 with it.
