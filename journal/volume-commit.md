# Saving a volume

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
