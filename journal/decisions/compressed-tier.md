# A compressed tier inside the node

**Result.** A node keeps evicted pages compressed only while most misses are awaited singly and that saves more than it causes. Python and SQLite became three times as quick. Always compressing slowed most other jobs.

**Partly replaced** by [patches-on-shards](patches-on-shards.md): such a page is now a patch, and no longer a copy.

## Problem

The worst slowdowns that we knew were chains of pointers, which no scout can follow: look-ups in a
Python dictionary took 8 s instead of 0.2, and in an SQLite table 26 s instead of 0.7. Each miss costs
a whole round trip and two wake-ups, about 220 µs. A page that is still in the node costs about 50.

We had also hoped for the night: MEGAHIT overflows by only a third, and minimap2's pages shrink to 0.4.

## Always on

The first version was a throw-away patch. It kept every evicted page that shrank to 0.6, first in first
out, in a fixed share of the node. Seconds on quiet 8-core VMs, one run each:

| Job | No tier | An eighth | A quarter | What happened |
|---|---|---|---|---|
| Python | 8.7 | 2.8 | 2.7 | 44,000 fetches became 60. |
| SQLite | 26 to 33 | | 13.4 | |
| MEGAHIT | 35.7 | 37.9 | 35.7 | Its large array does not compress. |
| minimap2 | 5.0 | 7.7 | 8.0 | 122,000 fetches became 1,900, and it was slower. |
| kraken2 | 6.3 | 11.4 | 12.5 | Its table does not compress, and lost that room: a quarter more fetches. |
| bwa | 12.0 | 13.7 | 36.4 | Its hot 52 MB no longer fitted. |
| GNU sort | 1.6 | | 14.8 | The same. |

minimap2 was the surprise. A fetch that a scout has foreseen costs the job nothing, so it beats a local
fault, and a scout cannot get ahead of a job whose stalls are short. So the tier is no use to the night,
and very useful elsewhere.

## Choice

It is kept, behind two tests that it must pass every 256 faults.

- **Most misses are waited for singly.** At 75%, SQLite was in two minds: its scout foresees a third of
  its misses, so the tier opened in one run of four. At 60% it has in every run. bwa is at 30%.
- **It saves more than it causes.** A fault is charged to the tier if its page left fewer evictions ago
  than the tier has frames, since those frames would have kept it. This is the accounting of Wilson,
  Kaplan and Smaragdakis's compressed cache, reduced to one comparison.

Python takes 2.7 to 3.0 s with about 320 frames of tier, and SQLite 8.4 to 10.1 s with 550. On the five
programs of the night it opened in one period of 138 (at 75%), and their counts did not change.

| Question | Choice | Why |
|---|---|---|
| Instead of the disk and lenders, or as well? | As well | It may then drop anything, and no promise depends on it. The price is that a job which dirties every page is still bound by the disk's 25,000 pages a second. |
| Where do the bytes go? | Ten shelves of equal cells in the node's frames, where the last cell fills each gap | `malloc` keeps what is freed, which the limit would have to cover. A log would be half empty, since hits leave it in random order. |
| Which copy goes? | A random one | It needs no list, and the tier was seldom full. |
| LZ4 as it is, or with the bytes of words grouped? | Whichever has lately done better | Neither wins on all programs: see [writing-less.md](writing-less.md). |

## Not done

- Pages of files are left out. An index that compresses, such as bwa's suffix array, might gain on a
  slow network.
- Faults that it causes in other jobs, files or volumes are not charged to it. They only count against
  the first test.
- A guess that the tier answers earns a scout nothing. So a job that loses its scout for a while may
  settle on the tier: minimap2 then takes 9.5 s instead of 4.9. We saw that only with scouts removed.

Since 0.6.0 a compressed page is a patch alone, and no longer a cached copy: see [patches-on-shards.md](patches-on-shards.md).
