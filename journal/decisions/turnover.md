# How fast a real job turns over foreseen pages

**Result.** Up to three evicting threads, guesses in groups and help from workers took `random-writes` from 28,000 pages a second to about 80,000.

**Partly replaced.** [Shards](shards.md) have taken the workers' place.

## Problem

`random-writes` turned over about 35,000 pages a second. The link carries 152,000, and [a driver](foreseen-pages.md) with perfect hints had reached 110,000.
We counted the pages in each stage of the real job, once a second. Unless it says otherwise, a figure is of one run on 16 cores of a VM whose other 16 were overloaded, and may be a third off.

| Stage | Pages in it, at 28,000 a second |
|---|---|
| Waiting for a frame | 0 |
| Waiting for the window of requests | 90 |
| In flight | 17 |
| Being evicted | 100 to 250 |

The loop took 35 µs for a page, which the window mistook for a queue in the network. The driver had differed in three ways. The job's scouts guess, and guesses did not go through `Foresight`, but one at a time.
Its pages are dirty, and cost the agent 14 µs and not 7. And each is patched and sketched, which took the loop 8 µs. One miss in the processor's cache costs about 0.4 µs there.

## Steps

Most were timed only together.

| Change, on top of those above it | Thousands of pages a second |
|---|---|
| None | 28 |
| Four threads in the agent, which sketch. Workers rebuild. Guesses go in groups. | 38 |
| Three threads with a page table each. Fewer reports, twice the guesses in flight, prefetched tables, gaps in shelves. | 57 |
| A second batch in waiting | Lost in the noise |
| Workers make all sends and wakes, and settling looks six orders ahead | About 80 |

These were timed alone, with 3 million updates.

| Variant | Seconds | Thousands a second | Waiting for a frame |
|---|---|---|---|
| **All** | 19.6 | 75 to 87 | Under 20 |
| Two evicting threads | 22.3 | 62 to 75 | Under 20 |
| One | 24.1 | 52 to 61 | 150 |
| No further trials for cold scouts | 23.2 | | |

Six of eight scouts had used their trial up before they named a page, and rested for 8 to 16 s.

On 32 quiet cores, 4 million updates took 24.7 s at 041c496b. Huge pages for the daemon's heap gave 24.9, and twice the lead and window 24.5. Sparing newcomers more briefly and hiring sooner, on top of that, gave 26.0.
In the large night the job took 51 s, against 83. **The target of 28 s is missed.**

## What binds now

- The first 9 s are the disk's, for the table's first write.
- Then the agent's threads are 82% to 90% busy, at about 30 µs a page. Each move, and every 31 halves that `MADV_PAGEOUT` frees, flushes all cores that run in the job's memory.
  That took 18 µs with one evicting thread and 37 with three, which interrupt each other. Scouts in place add to it.
- The loop has about 15% to spare, with no function of ours over 3%.

So halves were not built: they save only the link. With a foresight of W times the table's pages, even reads miss 1 + W times less often. Halving the misses takes a lead of 180,000 accesses, where a guessing run
lasts about a thousand, and by arithmetic leaves runs of 1.3. That was not built either.

## Runs

| `--lines off`, 20,000 pairs, cold | Neighbours up to 2.5 | Up to 1.25 |
|---|---|---|
| minimap2: seconds; fetches; pages in a run | 24.1; 881,000; 3 to 5 | 32.9; 999,000; 1.5 |
| kraken2: seconds; fetches | 14.4; 419,000 | 14.6; 454,000 |

We had blamed `kForeseenNeighboursRate` for minimap2's extra misses. It is not that: a later build, whose scouts guessed and did not split, fetched 387,000. Letting hints warm a page gave 366,000, and was not kept.

A foreseen page whose run would be under eight now gets one more round. That took the runs of `random-writes` from 6.5 to 8.9, with 0.5% more misses.
Its gain in time is within the noise. In turn on 32 quiet cores, 3 million updates took 20.3, 19.7 and 19.0 s with it (28492b4b), and 20.8, 19.5 and 19.7 without. So the agent is not all that binds: the loop is probably close behind.

## Written heaps

| Tool | What bound it, with the old scouts |
|---|---|
| samtools sort, numpy | One thread, whose scout was 90% busy. Two or three pages were in flight. The disk bound only the first seconds. |
| jellyfish | 54,000 pages a second that are patches alone, with loop and agent both full. Its node of 256 MB leaves the job too little for a second evicting thread. |

## What went wrong

- **The first threads gained nothing,** and took 42 µs a page. Their places shared a page table, whose lock a move holds while it waits for other cores.
- **A new daemon read only the first batch,** so the job got wrong bytes. A clamp still had the old length. `test_random_memory_calls_through_kills` found it before it was committed.
- **The loop never ended** when all victims were pinned: it looked for others behind a batch, and only an idle agent is asked whether that is fruitless.
- Asking for the thread's id in each batch killed a program whose own filter forbids that.

One more round for a foreseen page between holes (28492b4b) was taken out again, since its gain was within the noise.

Long foresight was [tried later](long-foresight.md), and a profile then showed that the loop binds before the agent.
