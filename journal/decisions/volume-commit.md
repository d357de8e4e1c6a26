# Saving a volume

**Result.** A volume is a copy-on-write tree with two roots, written in an order in which damage never brings back older data.

**Partly replaced.** A commit now takes six requests in place of four, as the options below say, and the format [is 3](volume-format-3.md).

## Problem

What was flushed must survive a power loss at any instant, and damage on disk must never bring back an
older version. The two pull against each other. A log is usually replayed up to its first bad record,
on the theory that the rest was torn by the crash. If that record was saved and has since rotted, the
same rule silently undoes it and everything after it.

## Options

| Design | Requests in a row for a flush | Damage to the newest saved state |
|---|---|---|
| A log, replayed to its first bad record | 2 | Old data comes back |
| A tree with two roots used in turn | 4 | Damage to the newer root brings back the older |
| The same, each root written twice in one request | 4 | One bad stretch of disk takes both copies |
| Data, sync, first root, sync, second root, sync | 6 | Safe |
| **Data and spare root, sync, main root, sync** | 4 | Safe |

These were compared on paper, since the first three break a promise whatever their speed. The last
works because the spare is read only when the main root is bad. If the main root was torn, the sync
before it made the spare complete. If it rotted, the spare is at least as new. The price is 32 ms for a
lone flush on a hard disk, or 30 a second, against 16 ms for a log.

That missed a main root that rots after a crash in a commit, so [the design of six requests has replaced it](../bugs/misread-main-root.md).

The map is a copy-on-write tree of checksummed pointers, and not a journal with checkpoints. There is
then one code path, no replay, and every read is checked against its parent. Opening reads only the
tree: 1.4 s for 4 GiB on a hard disk. The price is one more page for each 8 MiB region that a commit
touches, so random writes to a volume of many gigabytes can cost up to twice the bytes.

## A failed sync

After a failed sync the kernel may have dropped the data and will report the next sync as a success.
Keeping every page in memory until it is synced would allow a retry, but a sixteenth of a 64 MB node
for each 40 ms is half the disk's speed. So the volume becomes read-only until the node restarts. A
failed write is different: its pages are still in memory, and are written again.

## Checking it

The crash test runs 3,240 lives on a file in memory. Requests overtake each other, and at a random
instant, also during recovery, each unsynced sector takes any content that it has had since the last
sync. A third of the lives end in a kill without a power loss, whose unsynced sectors a later one can
still take. Each of these changes, made in turn, fails it:

| Change | Caught by |
|---|---|
| No sync before the main root | Small commits, the large map |
| No sync after it | All three workloads |
| Syncing without waiting for the data's writes | Small commits, the large map |
| No spare root | Small commits, the large map, and the damage test |
| Using an emptied segment before the next commit | The cleaner's workload only |
| Not settling the roots on opening | Small commits only |

## What went wrong

- A write that had begun while the disk was full failed a request that came after there was room again.
  A request is now told only of attempts that began after it.
- The cleaner asked the owner for pages that had never been evicted, and so read from disk what was in
  memory. The test's owner refuses such a fetch, which is how it showed.
- TRIM waited for space like a write, so trimming 4 GiB took 5.5 s: one commit for every 24 MiB freed.

## Loads that nobody had tuned to

`bench/run micro volume-loads volume-extremes` was written first, and each row compared with what the
disk or the link allows. Medians of three alternated runs on a quiet 8-core VM:

| Load | Limit | Before | After | The cause |
|---|---|---|---|---|
| 4 KiB writes in order, no lender | 24,400 | 284 | 23,400 | Each first half waited for its page. Short writes in order now read ahead. |
| The same with lenders | 48,800 | 8,200 | 28,000 | The same |
| 16 clients that flush each write | 490 | 245 | 462 | The first to return began a commit alone, so they fell into two groups. A commit now waits for as many as flushed last time, for at most a sixteenth of the last one's length. A lone client never waits. |
| 4 KiB random writes, 8 GiB, node of 1 GB | 24,400 | 7,900 | 15,600 | 128 changed leaves began a commit on any node. Now a 64th of memory may wait, up to 1,024. |
| 1 MiB reads, no lender, MB/s | 200 | 147 | 197 | Memory came free in lots of half a request. |
| 1 MiB rewrites, MB/s | 200 | 164 | 196 | A commit came every 12 MiB. It now waits until the file nears its allowance. |
| 4 KiB random writes, depth 32 | 24,400 | 15,500 | 18,400 | 32 changed leaves and a full buffer began a commit, 14 times a second. The rest goes to the cleaner. |
| 4 KiB random reads, depth 1 | 8,900 | 5,700 | 6,700 | The loop slept between requests. It now polls, as it does for faults. |

Polling was timed alone too: without it the first, second and last rows reach 17,500, 15,300 and 5,600.

Two rows were worse afterwards: 1 MiB reads from lenders (1,050 against 920 MB/s) and 4 KiB reads on four
connections (133,000 against 111,000). Other changes to the wire and the owner lay between the builds.
I blamed the first on gathering read-ahead in the volume (20bf085), and took that out, since `DiskReads`
had meanwhile learnt to do it. The figure did not move. On a fresh volume, builds with and without these
changes all gave 800 to 1,080 MB/s, so the cause is not known.

Not built:

- **Answering a partial write before its page is read** would lift random 4 KiB writes at depth 1 from
  6,200 towards 18,000. But a damaged page would then lose a write that had been answered.
- **Keeping hot pages dirty** until the next commit would save about a quarter of the writes under Zipf 0.9,
  by a rough count, and make every FLUSH slower.
- **A lone FLUSH** stays at 32 ms, for the reason under Options.
