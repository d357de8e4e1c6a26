# Shards on real machines

## The questions

On one machine, dozens of overflowing jobs only wait for cores, no packet is cut into pieces, and a cut is simulated. These need many machines.

1. Do shards keep their rate and the 50 ms across a real network at MTU 1500, with loss, when many owners share lenders and one rack is cut off? 48 machines of 4 cores make twelve racks.
2. [The last run of a fleet](at-size.md) left 26 jobs unfinished and 2,739 faults over 50 ms. Does either recur on the same machines, with 1,200 daemons and as many jobs for each core?
3. [A burst on 500 machines](where-the-time-goes.md#on-500-machines-before-shards) had one mapped kraken2 that may have hung. Does that recur, and where does the time go now? It gets as many machines of 2 cores as the rest of 200 core-hours pays for.
4. One minimap2 of that fleet stood still until its daemon was replaced, and one machine runs too few jobs a minute to see that again. What does such a job wait for? 32 machines run mostly minimap2 until one stands.

## The answers

[The figures](../../docs/figures/fleet.md) are in the manual, and the burst's in [where the time goes](where-the-time-goes.md#on-192-machines-with-shards). All runs together took 159 core-hours.

| Question | Answer |
|---|---|
| Do shards keep their rate through a cut? | Yes, all of it. |
| With loss? | **No.** They keep 55% at 0.1%, and so does the loop alone. [Random loss passes for a queue.](../bugs/random-loss-passes-for-a-queue.md) |
| And the 50 ms? | Nearly. 15 of 2.7 million faults passed it, by up to 21 ms, all in one job. Why was not traced. |
| 26 unfinished jobs | None of 3,697. But one stood still for 200 s, by [a bug that is now fixed](../bugs/lines-without-reviews.md). |
| 2,739 faults over 50 ms | Seven, each in another job, of up to 154 ms. They were not traced. The hosts took 5% of the cores, against 16% then. |
| The mapped kraken2 | All 24 ended. |

The steady jobs and the fleet ran a build between e78f005b and cc1c0d52. Reports had one more field there, the histogram of waits before a disk read.

## What else showed

- **Shards gain little there:** 6% in calm. They served 47% of the lenders' pages. The tunnel's 60 to 90 MB/s and its round trips bind, not the loop.
- **A job's first minute leaves holes.** In the calm part, 14% of the faults still came from disk, and 3% at the end. Why so many pages of the fill found no lender was not traced.
- **Crowded machines miss the 50 ms often.** The search for the hang ran four jobs on each machine of 4 cores, at 0.3% loss, with 10 to 17 threads waiting to run. 190 of 185,000 faults then waited longer before their disk read, for up to 188 ms.
- **A loaded kraken2 crawls there:** 63 s in the median and up to 248, against 7 s. Its one busy thread waits 11,000 to 15,000 times, for 6 to 10 ms each. From outside that looks like a hang. All 2,288 jobs of the last such run ended, and were right.

## 800 nodes on one machine

`bench/run scale crowd` had fetched nothing since only indexes are paged. It now seals its file, so its 400 jobs share one index, where each used to have private pages. Those would need 32 GB of disk.
