# Knowing beforehand

**Result.** The report estimates a job's time for other amounts of memory from one run. Half of its points miss the aim of 30%, since a miss has no constant cost.

## Problem

kraken2 went from 3 times its time in RAM at 1.1 times a node to 53 times at 1.4, and nobody can choose `--time` from that. The aim was a curve from one run, within 30%. **It is missed for half of the points** ([figures](../measurements/earlier-figures/scheduler-before-0.6.0.md#forecasts)).

## The model

A run is cut into at most 48 phases. In each, the threads' user time is taken for the time in RAM, and the rest as lost, up to the waits that were seen and 1 ms for each page that moved.
The loss is scaled by the misses that the phase would have had.

- *Waits alone are not the loss.* kraken2 took 6.3 s against 0.9, and its waits were 2.6.
- *User time is near the time in RAM.* bwa had 2.8 s of it in a run of 15.5, and takes 2.3 in RAM. kraken2 without lines had 1.5 against 0.7, presumably from cold caches.
- *Misses fall in a straight line only for a hash table.* At 48, 64, 80 and 96M, kraken2 fetched 1,328, 990, 652 and 332 thousand times, and minimap2 288, 118, 11 and 0.

So a sample of at most 512 absent pages is kept in the order in which they left. If those that come back lie at a mean depth of 1/(k+1), the misses fall with the k-th power of what is still absent.
That costs a multiplication for each page that comes or goes. Lines are taken to be spread evenly.

I expected a depth of a half for kraken2 by pages, and got 0.37. Presumably that is the pages that the policy tries out, which come straight back. The youngest eighth is now left out. What that gains by itself was not measured.

## Why it misses

The cost of a miss is not constant. minimap2 took 7.3 s and 10.6 s at 64M and 48M in one pair of runs, and 8.1 and 8.3 in another with twice the reads. kraken2 was slower at 80M than at 64M in two runs of three.
Scouts, lines and the compressed tier engage by trials of about a second, and take memory that matters on such small nodes. Long jobs on large nodes may do better, which was not measured.

A job that fits shows nothing of its accesses, and gets no curve.
