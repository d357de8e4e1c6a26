# Victims chosen by long foresight

**Result.** Sparing every page that a scout sees far ahead saved a quarter of the misses in a model, at twice the moves, and made the real job no quicker.

**This was built and tried, and is not in the product.** It was not ready in time to be tested for the release. `random-writes` misses its target of 24 s, and nothing here made it quicker than its 42.

## Problem

The job misses 2.7 million pages. Those take 18 s of the link, and [the roofline](written-heaps.md) with the first write is 20.5 to 25.5 s. So the target needs fewer bytes as well as cheaper pages.

| Option | Verdict |
|---|---|
| Fetch one half of a page | Not built. It halves the link's time and the copies, but leaves the loop as many misses, and the loop binds first. It needs a further state of a page, and charges by the half. |
| Keep every page that a scout sees far ahead | Tried. Fewer misses spare the link, the loop, the workers and the lenders alike, and hints cannot change an answer. |

## What was tried

- A guessing run leads by half of what its thread has already followed. All runs together lead by at most a set part of memory's worth of misses.
- Only the misses within today's lead are fetched. A page that came sooner would take another's place for longer, which cancels the gain.
- A resident page on the way is spared until the thread is due there. Passing it over as a victim neither takes its mark nor advances the policy's clock. Today it does both.
- A long run survives up to 16 stalls off its path. Today one restarts it.
- After each victim the policy looks at the next 1,024 keys, and takes the longest runs that may go, about a twentieth of them.

## The policy alone

Even accesses to 183,500 pages, of which 119,000 fit, with perfect hints.

| Accesses foreseen | Misses for each access | Pages in a run, if the search takes a 10th, a 20th, a 40th | Moves for each access, at a 20th |
|---|---|---|---|
| 6,000, as today | 0.353 | 7.4, with no search | 0.048 |
| 40,000 | 0.299 | 3.5, 4.4, 5.4 | 0.068 |
| 80,000 | 0.262 | 2.5, 2.6, 2.8 | 0.101 |
| 160,000 | 0.223 | 1.6, 1.6, 1.6 | 0.142 |

So a quarter fewer misses cost twice the moves, and each move flushes every core that runs in the job's memory. I had expected a choosier search to keep runs of six.
But new long runs arise only as marks expire, which takes a whole window, and the search uses them up sooner.

## The real job

2.5 million updates, with a sixth of memory as the longest lead. One run each, on 16 cores of a busy VM and with a profiler for 2 s. The counts can be trusted, and the difference in seconds is within the noise. Both gave the same answer.

| | Without | With |
|---|---|---|
| Fetches, the first write and the final sum included | 942,000 | 796,000 |
| Scouts' runs | 3,609 | 1,211 |
| Pages in a run of victims | About 6.5, in other runs | 2.5 to 3.1 |
| Thousands of updates a second, once the table is written | 206 to 249 | 231 to 261 |
| Seconds | 17.8 | 16.5 |

No real tool was run with it. The system tests of scouts passed. Of its three new unit tests two were never run, and one failed: it asked for runs of three on a memory of 8,192 pages, and got 2.4.

## What binds the product

From the run without it, at about 80,000 pages a second, which is half of the link.

| Part | Busy | What it does |
|---|---|---|
| The disk | The first 8 s | It writes the whole table once, while the job makes only half a million updates. |
| **The owner's loop** | 92%, or 11 µs a page where the link allows 6.6 | Patches and their shelves take a quarter. Lifting write protection takes 4%. No function has more. |
| Three evicting threads | About 55% each | Nearly half is flushing other cores: two thirds of that for moves, and one for `MADV_PAGEOUT`. |
| Scouts and their runners | Three cores in all | Over a third is handing over between the two. |

With long foresight the loop was still 95% busy, and the evicting threads 66%.

We suspected that `PageClasses::may_go` keeps lent pages from going first while the disk lags. Letting them always go while misses are foreseen gave 69, 83, 96, 119 and 163 thousand updates
in the fourth to eighth second, against 67, 68, 91, 130 and 157. That is no clear gain, and it was not kept.

## Next steps

1. Long foresight as above, timed on kallisto and jellyfish, which the link binds.
2. Let the agent, which already sketches each victim, also pack its patch.
3. One thread for the moves and several for the rest, since movers interrupt each other.
