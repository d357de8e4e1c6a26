# The directory of shared pages

**Result.** Readers remember where each part of an index is, which is 1.7 times as quick as a look-up for each fetch. The cluster's copy is loaded from disk, and never taken from a job's evictions.

All figures are from real node processes unless they say otherwise, on a machine that other work
kept busy.

## Hints, or a lookup on every fetch

A lookup before each fetch needs no cache and is never stale. Hints save a round trip, and rot.
Both were built: the lookup is commit 2df1bfd, removed in defe71a. `bench/run shared_index cold`
with 8 idle nodes, before run-ahead existed, alternately, two runs each:

| Readers | | Median wait | Job time | Lookups a fetch |
|---|---|---|---|---|
| 1 | Lookup | 336, 336 µs | 19.3, 19.2 s | 1.00 |
| 1 | Hints | 176, 172 µs | 11.7, 11.2 s | 0.007 |
| 24 | Lookup | 440, 472 µs | 14.7, 16.3 s | 1.00 |
| 24 | Hints | 220, 232 µs | 8.3, 9.5 s | 0.007 |

The lookup variant was answered with a whole shard, about 1 KB, where one entry would do. With one
reader its wait is two bare round trips, so a leaner one would gain little.

Neither wasted a fetch in these runs. What hints cost shows under churn: with ten deaths a minute
among 120 nodes, 0.03% of fetches were wasted. A lookup would not save all of those, since a home
learns of a death from the readers that run into it. Hints win by a factor of 1.7.

## Where copies come from

The obvious source is evictions, as for private pages. It was never built, for two reasons. A job
can alter its own mapping, so its bytes would need hashing before they were encrypted under a key
that other users trust. And evictions come page by page, so runs would be ragged and entries would
need masks. Loading whole runs from disk makes evictions free and entries one bit.

The price is that pages resident in a job are not served. With no idle memory, readers keep a share
in the daemon instead. A share of an eighth of a 64 MB node duplicates about 60% of what is resident
anyway, so by calculation it pays from three readers up, and it starts at four.

The first reader of a cold index pushes it to nodes that look idle and are about to start the same
job. So a node that opens an index adopts the runs that it hosts, and moves them to lenders when
memory gets tight. With 100 readers starting together, 1.00 to 1.03 of the index is loaded.

## Moves wasted more fetches than deaths

In the second in which 100 readers' shares moved to idle nodes, 4% of fetches were wasted: each
reader tried each old place once. Over the run that was 0.2 to 0.5%, with no failure at all. A run
that moves or is surplus is now served for 1¼ epochs after it leaves the directory, by when hints in
use have been refreshed. The same experiment then wasted 0.01% or less.

## Popular runs

Zipf keys, with a third of the traffic on one run. The figure is the busiest holder over the mean.

| Design | Simulator, 40 lenders | 120 nodes |
|---|---|---|
| Copies by load; readers pick one at random | 3.03 | |
| Readers pick the holder that they have asked least | 1.86 | 7.2 |
| Each shard's budget of copies follows its part of the traffic | 1.51 | 2.1 |
| Wider margins before a copy is given up | | 1.8 to 2.0 |

The simulator's first test passed where real nodes failed, because it had too few holders. With 113,
the hottest run wanted 42 copies, took all 21 of its shard's, and left its neighbour with one. The
test now runs with 120 lenders too. The last step cut the copies made in 20 s from 2.2 times the index
to 1.4, which is still more coming and going than the load calls for.

A home sees only the holders of its shard, and when those are the hot ones their mean is far too
high. So readers report how much they fetch and how many holders they know.

## An index that nobody reads

Shared pages have no lease, so that a later job finds them. The seeded trials showed the catch: they
made memory count as scarce, which stops bulk loading, and a new private job sent up to 80% of its
misses to disk on an idle cluster. An index that has been unused for four epochs now gives up a
quarter of its runs each epoch while memory is scarce.

## One lost packet while loading

Two tests of a cold start passed on their seed, but failed on 1 of 40 and 5 of 30 others. A run stays
claimed until its home hears of a holder, so a lost announcement kept all readers on disk for an epoch, and
a lost grant for a second. Both travel on links that loading fills. A holder now announces a new run
twice, and a reader repeats a claim that got no answer. Neither test then failed on 40 and 30 seeds.
