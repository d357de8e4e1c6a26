# Bytes for each page

**Result.** Packed entries, and numbers only as wide as they must be, took the tables from 0.80% of an owner's memory to 0.47%. The target is 0.5%.

An owner of 8 GiB with a job of 1.4 times that spent 0.62% of its memory on tables, against a target of
0.5%. That run is short, and only two fifths of its pages have been stored. Left for 200 s, it took 0.80%.

| Table | Before | Now (e72c526) | How |
|---|---|---|---|
| Every touched page | 16 | 13 | Packed. A file's page counts its surprises in the slot that it does not need. |
| Its chunk, for each page | 3 | 1.5 | 128 pages a chunk instead of 64 |
| A queue entry: 1 to 1.25 for each resident page | 12 | 8 | A key of 40 bits, and 8 bits of a hash of the ticket |
| A stored page's lender and version | 8 | 4 | An era for each 1,024 pages, and a count of 16 bits for each |
| Its references | 2 | 1 | Those past 255 are in a map. |
| Its checksum | 4 | 4 | |
| **Measured: the short run, and after 200 s** | **0.62%, 0.80%** | **0.46%, 0.60%** | One or two runs each on an 8-core VM, the daemon's fixed 3 MB included |

The entry keeps a hash, and not the ticket's low bits. A loop over 256 pages would otherwise make every
stale entry look live, and the queue would grow for ever.

A version was a number from one counter. Only the pair of index and version has to be unique, since that is the
nonce. A block that runs out of counts takes a new era and gives up its copies.

| Not built | Would save | Why not |
|---|---|---|
| A version of 16 bits, counted for the whole block | The same | Cold copies would be lost every 65,536 pushes, and read from disk. |
| Entries of 5 bytes, through a table of all chunks | 2.7 | One more look-up for each fault. |
| 256 pages a chunk | 0.7 | A split makes the pages after it new to the replacement policy. |
| Sweeping stale entries at an eighth instead of a quarter | 0.7 | Twice the look-ups for each. |

All three savings together would bring the long run to about 0.53%, so it stays a miss.

## What it turned up

- Larger chunks made the checker fail at once: a job was 1 to 52 pages past its limit. We blamed the
  sliced fork, and logged 570 forks to find that they kept within their room. A split charged its copies
  before the originals left. It always had, but 64 pages had fitted in the headroom (5caac47).
- Sharing the slot needs a file's page never to become dirty. Reading for that found that it could: a
  write to a read-only mapping joined a read-ahead, made it writable, and succeeded (b91970d).

## Only the bits that are needed

Every saving above fixed a narrower width for all nodes and all time, and so lost something. But the
numbers in one block are small in any one run: a key has 21 bits on this node, a slot has one
reference, and a set has four lenders. `PackedNumbers` widens a block when a number does not fit, so
no limit and no decision changes. The simulator gave the same counts to the last page.

| Bytes for each page of the job, worked out | Before | After |
|---|---|---|
| Queue entries | 7.1 | 3.3 |
| Version and lender | 4 | about 1 |
| References | 1 | 0.125 |
| **Measured: the short run, and after 200 s** | **0.46%, 0.60%** | **0.37%, 0.47%** |
| Mean wait for a fault, three alternated runs | 185, 186, 188 µs | 185, 191, 188 µs |
| The same on a node of 64 MiB | 166, 164, 166 µs | 163, 166, 163 µs |

With eight threads, one run each, it was 191 and 197 µs. A night of pushes widens the versions by up to
1.5 bytes, which by arithmetic makes 0.49 to 0.50%.

The long run also showed two things that are not mended. Its fullest lender's tables were 0.6% of its
guests, though 0.2% of its memory. And when that lender was killed, refill had all but stopped
two seconds later, before and after this change. Eight threads' faults probably keep all four of the disk's slots.
