# Heaps that are written

**Result.** Patches keep changed words in place of blocks, and lent pages go first while victims need a write. A table that is updated at random then wrote 440 MB in place of 716.

## The roofline

`random-writes` makes 7.5 million updates in a table of 1,434 MiB on a node of 1 GiB. It took 100 s, and the aim is 36.

| Part | Amount | At best |
|---|---|---|
| Filling the table, of which 450 MB must leave at once | 200 MB/s | 2.3 s |
| The rest of the first write | 1 GB | 5 s, which can overlap with the misses |
| Misses | 2.7 million, at 152,000 a second | 17.8 s |
| The final sum | 450 MB | 0.4 s |

That makes 20.5 to 25.5 s. For 36 s the deciding thread may spend about 10 µs on a miss, and it spent 22 to 26. [Patches](patches.md) did engage: the job wrote 2.5 GB, an eighth of what its disk could in that time.
So the disk did not bind it, and a log of differences on disk was again not built. Patches had 14% of that thread, and the rest was the path of every page.

## What was changed

The table job at a quarter of that size, on a node of 256 MB with eight lenders. It must write 358 MB. These are single runs at loads of 40 to 100 on 32 cores, so the bytes can be trusted and the seconds cannot.

| Build | Written, MB | Fetches | Longest wait, ms | Seconds |
|---|---|---|---|---|
| b407dc90 | 716 | 684,000 | 116 | 38 |
| Patches by the word, applied in place, and `munmap` in slices. Also the new page path. | 507 | 657,000 | 20 | 40 |
| And lent pages first whenever victims need a write | 443 | 658,000 | 35 | 35 |
| 25 s with `--scouts off`, at 3d9838c1 | 993 | 352,000 | 15 | |
| The same with the tier's fix | 440 | 354,000 | 16 | |

**Patches by the word.** An update cost a block of 32 B, and more where changes crossed. So the pool filled, and most pages were written a second time. The sketch still names blocks. But the next fetch has the base at hand, and drops each word that equals it, so an update costs 10 B.

| Option that lost, by arithmetic | Why |
|---|---|
| A sketch of 32 by 32 words | 512 B for each resident page. Hashes of 32 bits would miss a change about twice a day at this rate. |
| Plain parity, from which the old words are recovered and checked against the page's hash | Two of three changes share one of 16 columns in 18% of pages, which would then be written whole. |
| Keep the sketch with the patch, and hash nothing at a fetch | It saves about 1 µs, but costs 4% more misses and the check of the rebuilt page. |

**In place.** A page with one waiter is patched in the buffer where it was decrypted, which saves two copies. With more waiters, another may still be installing from that buffer. Its gain was not timed alone.

**The compressed tier spoiled patches.** Where threads wait for each page, the tier opens, and wants the bytes of victims. After each review it allows four more tries. But a dirty page reaches it only once written, so hundreds were written whole for those four.
While it only tries, it now asks for one page in 32. Counting the reasons why `store_changes` gave up found this. I had blamed a shortage of lenders. Pages that do compress still go to the tier and are written whole.

**Lent pages first** (08411d02) was taken out again. Those are the newest pages, which leave singly. They now go first only while the disk lags.

## The wait of 350 ms

The job ends by unmapping its table, while one more thread wakes every 20 ms and may need a page. A paged process gets none until the kernel has freed the range and the node has followed. The hook now unmaps 32 MiB at a time, as it did for unpaged processes.
On the full table the longest wait fell from 371 and 301 ms to 26. It was no wait for memory, as [we had guessed](../measurements/default-speed.md). A raw `munmap` and a long `MADV_DONTNEED` are still one call.

## Real tools

On a node of 256 MB at b407dc90, one run each on the busy machine. Patches by the word changed none of them by more than the noise. samtools was not run again.

| Tool | Its memory, MB | Seconds (in RAM) | Written, MB | What binds it |
|---|---|---|---|---|
| GNU sort | 369 | 3.1 (1.8) | 172 | The disk, for the part that does not fit |
| numpy, sorting in place | 396 | 10.4 (6.2) | 635 | The disk, for 3.3 s |
| numpy, with temporaries | 488 | 14.7 (2.0) | 2,317 | The disk, for 12 s. Nine in ten written pages never come back, but each had to leave. |
| samtools sort | 389 | 33 (3.7) | 399 | 362,000 fetches of clean pages. It writes each page about once. |
| jellyfish with a sparse table, on 384 MB | 632 | 29 (2.5) | 19 | CPU, to install and evict 900,000 pages that are patches alone |

Not built: while the disk is idle, the node could copy a resident dirty page without protecting it, store the copy as a base and keep its sketch. Even a torn copy is a right base. That could hide up to 3 s of numpy's sort, and nothing where the disk is always busy.

## A full disk

A job now waits for `full_disk_wait` before [the largest is ended](../../docs/site.md). Its unwritten victims keep their frames meanwhile, so other jobs that page on the node may wait with it.

## More programs for lines

None was listed, since none gained clearly. Each gave its plain run's answer with lines. Eight threads, on nodes of 40 to 96 MB, side by side on the busy machine. The second figures are with the scouts that split at a call.

| Seconds | `--lines off` | `--lines auto` |
|---|---|---|
| hisat2 | 9.4; 9.9 | 9.0; 8.2 |
| centrifuge | 10.7; 11.2 | 11.2; 11.2 |
| bowtie2 | 13.2; 10.9 | 25.3; 11.9 |
| bowtie | 36.8 | 44.0 |
| kallisto, on 80 and 48 MB | 4.3; over 60 | 4.1; 50.6 |

Scouts foresaw under 1% of these lines, perhaps for want of idle cores, so each cost a round trip as a page does. hisat2 and kallisto deserve a run on quiet cores and a larger node. kallisto also links htslib, which is not a usual library.

Lines beside signal handlers were not built. Of these tools, subread and jellyfish, only the last two import `signal` or `sigaction`. For a listed program whose handlers only tidy up and exit, a flag in its entry would do.
Any other needs the thread rolled back out of the stub before its handler runs.
