# Lines in bulk

**Result.** Batches, workers and quicker look-ups took lines from 475,000 a second to about 2 million, and kraken2 from 34 s to 13.

**Partly replaced.** The workers [have gone](serving-threads.md), and lines have [a thread of their own](mappers.md).

## Problem

The large night's three kraken2 entries took 27, 42 and 20 s, against 3.5 s in RAM. Sampling the node's counters each second gave these timelines, from cold.
All figures are single runs on 16 cores of a machine whose other 16 were overloaded, unless they say otherwise.

| Phase | kraken2 | Mapped | Roofline |
|---|---|---|---|
| Loading | 3.3 s. The disk is idle for the first second. | 7.6 s | 2.5 s to write 500 MB, and 7.3 s to read the table from one disk |
| Until the first line | 0.8 to 2.5 s | 0.6 s | 0.2 s to write the victims for the cache |
| Lines | 12.9 million in 29 s | 17 million in 33 s | The link carries 4.6 million a second, and the programs need 3 and 4.4 s |
| Exit | 0.4 s | 0.4 s | |

bwa loads for 3.6 s, as kraken2 does. minimap2 takes 4.4 s, of which 2 are its own work, and then walks its index once. It begins to map at about 7 s. Both could load in 2.5 to 3 s if the disk wrote from the start.

The owner's loop was full throughout the third phase, at 1.8 µs a line. Waking lenders and threads was 21% of it, misses of the processor's caches about 45%, and the cipher 4%.

## Steps

| Change | Lines a second | kraken2, s | Mapped, s |
|---|---|---|---|
| Before | 475,000 | 34 | Over 40 |
| Each layer takes a batch, and requests wait 0.5 ms for others. No worker came. | 550,000 to 750,000 | 28, 24 | |
| Two workers, which send, and decrypt straight into the cache | 1.35 million | 17.1 | |
| The next line only if the probe runs on. The cache is charged in turn with faults. | 1.5 million | 13.3 | |
| [Workers stay on](../measurements/page-path.md), each layer looks a page up once, and blind runs survive | 1.7 million | | 20.5 |
| A run's holders are found by an index, not a search | 2.1 million | | 17.5 |
| With the scouts that read in place | 1.7 to 2.3 million | 12.6 | 17.6 |

The last row had two small changes that were then dropped, as no clear gain. Four jobs on a node, with the index in the cluster, took 7.4 to 8.1 s in the row before.

**What binds now** is still the loop, at about 0.42 µs a line. Two thirds of that is our own code, mostly cache misses: the line's set, the page's chunk and entry, and the run's holder.
The mapped job spends 7.6 s on its disk, about 2 s at half speed while its heap is evicted and comes back, and 7.5 s on lines. From cold it cannot take under 12 s. Right after a preload it took 13.6 s, against 4.4 in RAM on that machine.

**Landing.** A way of the cache is reserved from its request until its answer, even if its page is withdrawn. So any thread may write its bytes without a lock, and a ticket is just the way's number.
The loop alone sets the tag, once the answer's header has passed the envelope and the test network's delay. It gives a request up only while no worker is in it.

**Probes that run on.** A blind scout cannot tell how far a probe of a hash table goes. Fetching 64 bytes beyond each cost a quarter more lines, and one line in 190 was still waited for. By arithmetic, 128 bytes
would have cost half more. The worker now looks for a zero word behind the probe, while the line is in its cache. That took kraken2 from 11.8 million lines and 63,000 waits to 11.0 million and 33,000.

**The charge.** Faults are charged ahead of all else, and took every page that the disk freed. The cache's 4,350 pages starved for up to 2.5 s. They now come in pieces of 64, among the faults.

## Blind runs that failed

Once waits were short, mapped kraken2 took 65 s in one run, and kraken2 23 s. Their blind runs had failed their trials, and runs that split made only 240,000 lines a second.

- A trial ended after 5 ms of loss. A scout that was still translating used 15 ms in its first 30 stalls, and named nothing in time. The first two trials are now never cut short.
- An image is many areas, and scouts translated anew for each in which a load first missed. A load now gets its whole file.
- When the table had pushed the heap out, loads of the heap were patched too, and blind runs read zeros there. Only memory of a quarter of the job's limit now counts as a table.

These three were changed together, so we do not know what each gains.

## Milestones lost

A blind scout learns how far its thread is from a line that is held back, for which the thread waits 0.7 ms. In 5a5a5673 the line was fetched, and the thread only rang its seat as it passed. The lead was 7,168 probes instead of 3,840.
kraken2 took 11.3 s against 12.6, and mapped 18.3 against 17.6. Threads waited as often, now for lines that were on their way. It may pay once the loop is no longer full.

## More programs

An entry's `ends_on` now allows lines beside handlers that only tidy up and exit, as subread's do. Rolling a thread out of its stub would serve any handler, but no candidate needs it.

**None was listed, since none gained clearly.** These are seconds, with eight threads, before scouts learned to survey again when their phantoms fail.

| Program, and its node | Reads | `--lines off` | `--lines auto` | Lines that scouts named |
|---|---|---|---|---|
| bowtie2, 256 MB | 4,000 pairs | 11.5 | Over 14 | 1% |
| bowtie, 192 MB | 15,000 | 2.6 | 11.1 | 2% |
| centrifuge, 96 MB | 4,000 pairs | 10.6 | 7.5 | 15% |
| The same, with the scouts that read by `pread` | 16,000 pairs | 5.7 | 10.4 | 4% |

bowtie fetched 16,000 pages without lines, and 329,000 lines with them. So what it uses fits its node, and promotion is too slow to find that out.
centrifuge's 16,000 pairs took over 22 s either way with the scouts that read in place. kallisto took over 22 s without lines, and was not timed with them. salmon, kraken, subread, diamond and jellyfish were not timed.

The sources of bowtie2 (f9d216d), bowtie (86c6d77), centrifuge (ef1b13b) and kraken (e75654f) were searched [as the listed ones were](listed-programs.md), and the finds that we looked at were harmless.
The executables of jellyfish and diamond contain `/proc/self`, and kallisto and jellyfish link htslib, which loads plugins.

## Options that were not built

| Option | Why |
|---|---|
| Shards with their own sockets and caches | Withdrawing a page's lines would become a handshake between threads, on the path of every fault. |
| A cache of each page's lender and version | By the profile it saves 29% of the loop, against 20% for trimming each layer. It takes 16 bytes for each absent page, and must hear of every move. |
| A cipher for many lines at once | It is 70 ns a line, and on the workers now. |
| A second, urgent request for a line that a thread has caught up with | It was deleted. Its answer would come little sooner than the first one's. |

## Wrong guesses

- That batching would help by itself. It gained a quarter, since the loop still woke every lender and wrote every line.
- That a search without branches would be quick. It still took 15% of the loop, as eight dependent misses of the second-level cache.
- That each process should have its own batches. Four jobs then sent 39,000 messages a second for 1.6 million lines, and 22,000 for 1.9 million when they shared them.
