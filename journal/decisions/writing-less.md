# Writing less to disk

**Result.** Neither compressing pages for the disk nor logging their changes was built, since even free writes would have saved MEGAHIT only 3%.

**Partly replaced.** Tables that are updated at random have [patches](patches.md), and SPAdes's own files [are no longer paged](only-indexes-are-paged.md).

## Problem

A dirty page may go to a lender only once it is on disk, and two thirds of MEGAHIT's evictions are
dirty. We expected MEGAHIT and SPAdes to be bound by write-back, and planned to compress pages, or to
log only what had changed in them.

## How much smaller

Every dirty page that each job evicted from a 64 MB node was recorded, and compressed afterwards.
Pages of zeros are never written, and are left out. Sizes are fractions of the page.

| Job | Pages | Written before | LZ4 | LZ4, bytes of 8-byte words grouped | zstd -1 | LZ4 of the page or of its XOR with the last version |
|---|---|---|---|---|---|---|
| MEGAHIT | 117,500 | 89% | 0.93 | 0.65 | 0.67 | 0.45 |
| SPAdes | 42,300 | 10% | 0.66 | 0.80 | 0.54 | 0.66 |
| kraken2 | 17,500 | 17% | 0.68 | 0.80 | 0.57 | 0.67 |
| bwa | 15,400 | 23% | 0.65 | 0.63 | 0.48 | 0.59 |
| minimap2 | 15,200 | 25% | 0.53 | 0.43 | 0.35 | 0.42 |

LZ4 took 3 to 17 µs a page and zstd 17 to 41 µs, on a busy machine. Only 1% of rewritten pages were
unchanged. The last column is the best case for a log of changes: it needs the old version at hand, and
makes a read from disk a chain of reads.

## How much faster

Before building any of it, the simulated disk was made to charge writes 45% of their time, which is the
best ratio above at no cost in CPU, and then nothing. Seconds, for two runs each, all side by side on
a machine with other work.

| Writes cost | MEGAHIT | SPAdes | minimap2 |
|---|---|---|---|
| 100% | 88.5, 87.7 | 26.5, 26.1 | 31.2, 31.6 |
| 45% | 87.8, 89.8 | 25.3, 24.4 | 30.0, 30.4 |
| Nothing | 83.7, 86.9 | 27.7, 24.3 | 30.9, 31.7 |

The guess was wrong. MEGAHIT writes 920 MB, which is under 5 s of a disk's time, in the background of
a run of 88 s. Free writes would save it about 3%, and the best encoding saves less than two runs
differ. Neither compression nor a log of changes was built. Both would also end "slot i is page i of
the file", which is what keeps a lost lender's pages in a few long reads.

Many threads that update a large table do keep the disk busy, and have [patches](patches.md). Compression did pay inside the node: see
[compressed-tier.md](compressed-tier.md).

## Where SPAdes did lose time

With `--disk none` SPAdes took 27 s against 42 s, so its disk did matter. A trace of the requests showed
1,389 urgent reads of one page each. SPAdes writes temporary files of 1 to 2 MB and maps them, one
after another, at the same address.

- Read-ahead needs two steps to trust a stream, so each file began with three requests in a row.
- It often took the previous file's window for this one's, believed 256 pages to be on their way, and
  let each of them fault alone.

| Change | Disk reads | MB read | Time waiting for pages |
|---|---|---|---|
| None | 1,747; 1,833 | 196 | 16.7 s; 17.5 s |
| Read-ahead is told when a page of its window is missing | 829; 808 | 210 | 7.4 s; 7.4 s |
| And 32 pages are read at the first touch of an unsealed file | 593; 571 | 240 | 6.4 s; 6.1 s |
| And 128 | 399; 398 | 360 | 5.7 s; 5.6 s |
| **And 256** | 420; 418 | 362 | **4.7 s; 4.6 s** |
| 256, without telling read-ahead | 424; 413 | 366 | 4.6 s; 4.7 s |

Both were kept: the first also covers heap pages that are evicted before their use. More bytes are read,
since SPAdes maps some files only to look at their start. That is bounded by one read of each mapping.
What was left was mostly files that are mapped several times: see [walks.md](walks.md).
