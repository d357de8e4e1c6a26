# One copy of an index a node

**Result.** Processes that use one index share one resident copy of it, an *image*, and each megabyte of that has one job that pays for it.

**Partly replaced** by [images-and-imports-by-default](images-and-imports-by-default.md) and [images-on-shards](images-on-shards.md).

## The problem

Every process had private pages of a mapped or imported file. Eight jobs on an index of 300 MB took
43 s on a node of 1 GB, against 0.14 s without pagelend. On an index that overflows, four jobs each
had a quarter of the node, and fetched every page four times.

## A file that fits

It stays the kernel's, and only its size is set aside. Those eight jobs now take 0.16 s, as a plain
run did that day. The kernel reports no change to a mapping that is not watched, and watching one for
write protection turns fault-around off. So the agent's hooks say where the mappings are, and at a
take-over the node holds the threads still and believes only `/proc/PID/smaps`.

## A file that does not

| Question | Options | Chosen |
|---|---|---|
| When is a memfd used? | Always; once two processes load the content | The second. A single job then runs the code that it did before. |
| Who knows a page's state? | The image alone; also each process's table | Both. Read-ahead, scouts and lines all read the table, and a wrong entry costs only a fault. |
| How do the other processes get a page? | By faults; by a load each; in the fetcher's install | The last. With a load each the loop ran most of the system calls itself, and by pages alone four kraken2 jobs took 17 s against one job's 6.9. |
| Who holds a page? | Whoever loaded it; a home for each MiB | The home. A policy learns from its own victims' returns, which went to another job three times in four. Four bwa jobs went from 46 to 35 s, though 6 s of the 46 were a cold file. |
| A write to a shared heap | Copy on write in place; put private memory back | The second, since a page in a file's mapping cannot be moved out. |

Things that were found on the way:

- `UFFDIO_CONTINUE` was the pager's harmless probe. On an image it maps whatever a hole holds.
- A reader's `MADV_COLLAPSE` makes huge pages, in which a punch writes zeros. A pipe that refers to
  one page in 2 MiB prevents it. Without that the test's meddler succeeds 20 times.
- Anonymous memory that is put back does not always merge with its neighbours, so the agent moves
  such a heap in pieces.
- A job that took over a departed job's pages passed its own cap twice over. It now takes what fits.

## Results

`bench/run large-job KIND --copies 4`, on a VM of 8 cores, one run each, at 1.4 times a node of 1 GB.

| Job | One job | Four, private pages | Four, one copy |
|---|---|---|---|
| kraken2, 100,000 pairs | 7.3 s | 15.3 s | 10.9 s |
| kraken2, mapped, 20,000 pairs | | 4.8 s | 4.7 s |
| bwa, 8,000 pairs | 7.6 s | Not done in 120 s, warm-up included | 35 s |

The goal was 1.25 times one job, and these are 1.5 and 4.6 times.

## Why four are slower than one

The four bwa jobs fetched 700,000 whole pages and few lines. Each took the pages that the others had mapped into it for its own misses,
and with two threads each had to double its pace. Now only its own fetches count, and five stalling threads on the node make it busy.

Sharing lines between jobs was not built. The four kraken2 jobs fetch 9.0 million, of which a cache of 130,000 could save almost none.

| 8-core VM, one run each | bwa, 8,000 pairs | kraken2, 200,000 pairs |
|---|---|---|
| One job | 10.7 s, 215,000 lines | 14.0 s, 7.4 million |
| Four, with lines, each preloading what fits its own cap | 38.9 s, 820,000 | 22.2 s, 9.2 million |
| Each preloading four times that, by a throw-away switch | 25.7 s, 653,000 | 22.2 s, 9.0 million |
| **Each going on while others take its pages** | 33.5 s, 648,000 | 17.5 s, 9.0 million |

Going on had been tried before lines stayed, and had lost then: 16 s against 10.9 for kraken2, and 45 against 35 for bwa.

What is left is mostly memory. Four heaps, caches and margins leave less of the index resident, so kraken2 needs 22% more lines, each at
the full price on the daemon's loop. It also fills the node in about 4 s, since each page is mapped into four processes, and a fifth of
the loop goes on the kernel's clearing of fresh pages meanwhile.

bwa stands at a cliff. Its first file has 860 MB and is read some 30 times for each look-up in the rest. One job keeps all of it. Four
cannot, as we infer from three times the lines, and from 137,000 evictions where one job has 8,000.

At 6c18441, in alternated runs, four kraken2 jobs took 1.22 times as long as one. Four bwa jobs took 103, 19 and 34 s against 7. The slow run
fetched 949,000 whole pages and patched 395 loads, where the four can have 128 at once. So its lines ended and began again several times. Why is not known.
