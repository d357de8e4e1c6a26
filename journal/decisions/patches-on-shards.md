# Patches on shards, and compressed pages as patches

**Result.** Shards read patches where they lie, and a compressed page is a kind of patch, so it is no longer written and lent each time it leaves.
**The targets for tables that are written at random are missed.** On a quiet machine [eviction binds](#eviction-binds). The loop still takes over 10 µs for each page, in a profile without a peak.

Unless a figure says otherwise, it is of one run on 32 cores with a load of 20 to 110 from other work. So counts and CPU mean something there, and seconds little. Only the section on eviction was timed on a quiet machine.

## What binds

| Guess | What was found |
|---|---|
| Scouts do not foresee these misses, so eight threads have eight pages in flight. | **Wrong,** though [where-the-time-goes.md](../measurements/where-the-time-goes.md) says so. They foresaw 1,053,000 of `random-writes`' 1,118,000 fetches, 1,575,000 of jellyfish's 1,720,000 misses, and over half of Velvet's. Threads wait because the path is full. |
| Velvet's pages go into the compressed tier. | **Wrong.** Of 2.7 million dirty victims, 0.3 million were written. The rest were patches alone: its table of buckets is mostly zeros. |
| The tier no longer pays. | **Wrong.** See below. |
| The agent binds. | **Right,** though we first thought not. It takes 13 µs for a dirty page on three threads, of which 5.5 are on the first. |

The link alone needs 18 s for `random-writes`' 2.7 million pages, and jellyfish's 21 million misses need 126 s even at 6 µs each.
Only [written lines](written-lines.md) moved less. With `--lines auto` they took 17.5 s against 27 for three million updates, and did nothing for jellyfish, whose pages had no base. No default could use them, and they are gone.

## Eviction binds

We had blamed the loop, which is busy for three quarters of `random-writes`. Counters on 32 quiet cores with Linux 6.18 show that **the agent has a batch at all times** once the table is filled.
Its three threads evict 60,000 to 90,000 pages a second, in batches of 243, which is what its buffer holds. Scouts work a quarter of the time.
So the job's 2.76 million misses take 35 to 40 s of its 42 to 48, against 18 s on the link and 3 s in RAM.

**Pushes lag too, for the first 15 s.** About 4,000 written pages wait for their lenders then, while the disk is mostly idle. The node takes that for a lagging disk, and spares pages that need a write.
Its victims are therefore scattered, in runs of 2 to 8 against 10 later. The pushes' window shrinks when their answers take 2 ms, probably for a busy loop here and not for a queue on the link.

Each row is of `bench/run large-job random-writes --lenders 13`, beside minimap2 on another cluster. The host took at most 4 s from a run. **No change left the range of the unchanged runs by more than 0.3 s, so none was kept.**

| Change | Seconds | Seen |
|---|---|---|
| None, first and last | 48.1, 42.5 | |
| Pushes may queue eight times as long, and twice as many leave in a turn. | 44.0 | Runs reach 10 after 8 s, not 20. |
| A run of victims costs three times as much. | 45.0 | Runs are no longer. |
| Both, and shards are heard every 400 µs. | 42.3 | |
| A victim that waits for the disk must stay away twice as long, not eight times. | 42.2 | |
| Scouts lead by half as much. | 44.2 | Runs of 11 |
| Twice the scouts' fetches in flight, and twice the free memory | 45.1 | Runs of 6, at the same rate |

We had expected longer runs to raise the rate, and they hardly do. So the cost is probably for each page or batch: a batch changes the staging area's registration four times, and each page is moved, copied, sketched and reclaimed.
The next trial is a larger buffer, which would have to be charged. It was not made.

## How a shard gets a patch

| Option | Verdict |
|---|---|
| The loop orders each page with a copy of its patch. | As it was. A fault took a second hop, and the loop installed every patch alone itself. |
| A lock on the shelves | A shard that loses its core would hold up the loop. |
| Patches that never move | Shelves with holes, which a job can leave nearly empty. |
| **The loop publishes each patch's place and base, and a shard looks again after its copy.** | Chosen. The claim's commit then shows that the slot has kept its content, and the page's MAC is checked as before. |

The MAC alone would not do. Any patch alone passes its own check, so one that had taken another's place would be installed.

| Before; after | The loop's CPU, s | The daemon's | Pages by shards |
|---|---|---|---|
| jellyfish, 3.6 million k-mers on 256 MB | 28.7; 19.0 | 60; 38 | 70,000; 1,476,000 |
| `random-writes`, 3 million updates on 1 GB | 18.1; 20.2, at five times the load | 67; 43 | 966,000; 1,036,000 |

The workers were deleted between those runs too. A fifth of a shard's samples had lain in `std::ranges::copy` of a page, which GCC 12 does byte by byte. That is the second time.

## The compressed tier

Look-ups in a Python dictionary and in an SQLite table of about 1.5 times a node of 88 MB:

| | Seconds | Pages fetched | Pages written and lent | The loop's CPU, s |
|---|---|---|---|---|
| Python, no tier | 62 | 254,000 | 17,700 | |
| Python, the tier as a cache | 36 | 10,500 | 248,000 | 20.8 |
| **Python, as patches** | 21 | 13,000 | 13,100 | 10.5 |
| SQLite, no tier | 68 | 252,000 | 16,100 | |
| SQLite, the tier as a cache | 42 | 7,200 | 334,000 | |

So it stays. But as a cache it wanted every victim's bytes, and so turned patches off: a changed count of references cost a write and a push of 8 KB.

| Option | Verdict |
|---|---|
| Keep the base compressed while its page is resident, with a patch on top. | The copies of resident pages would fill the tier. |
| A cache in front of the patches | Each page would take memory twice, and without its base a patch could never be pruned. |
| **The compressed page is a patch alone.** | Chosen. It shares the shelves, the check, the ageing, the take-over and the shards' path, and the tier's own class is gone. |

It costs three things.

- A compressed page cannot be dropped. When compression stops paying, one is written out for each eviction.
- Such a page arrives dirty, or it would be in memory twice. So a clean victim is compressed only while there is ample room.
- A restart copies them with the other patches, so the node has up to a quarter more for that time.

The cache never saw the faults that shards served. This does, so it stays shut for more than a dozen threads, which lenders serve faster than one loop compresses. That number is by arithmetic, and was not timed.

Grouping the bytes of words took 18% of the loop as a plain transposition, and is now done with SSE2.

## The rest of the loop

Shares of its samples in `random-writes`, with callers:

| Part | Share | What was done |
|---|---|---|
| Hearing scouts, and ordering their pages | 28% | A sixth of the guesses asked the kernel whether their stripe was readable, since all proofs lapsed together. Now one in 128 is checked, and neighbours share an entry. That had been 6%. |
| Settling victims | 18% | Mostly stores that miss the cache. Left. |
| Hearing shards | 17% | Their slots and offers are prefetched. |
| Choosing victims | 9% | A small filter spares the look among unwritten slots. |
| Pages that are written whole, or fetched by the loop | about 20% | Left. They are mostly the first pass over the table. |

Together these three changes took the loop from 15.9 to 15.0 µs a page, in two runs side by side on 512 MB. The samples had promised twice that.

## Not built

| Lever | Why not |
|---|---|
| The agent makes the patch. | It would save about 5% of the loop, and 14% in jellyfish, whose victims the loop searches for words that are not zero. |
| Compressing victims while the disk is behind | A quarter of the node absorbs 0.4 to 0.9 of it once, which is about a second of a 256 MB node's disk. |
| Compressing for the disk and the link | A slot would no longer be a page of the file, which rewriting a segment, refills and take-overs rely on. Lenders' cells and the tags of lines have one size too. Writes at 40% of their cost gave samtools 21 s for 24, and diamond 33 for 38, which is within the noise. |
| Cleaning pages while the disk is idle | Not tried. |
