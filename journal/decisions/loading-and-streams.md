# Loading an index, and streams on shards

**Result.** A lone stream's window may be a 24th of the node, and the link's window no longer closes on a long and uneven path. Installs of whole runs lost.
Loading turned out to be the smaller part of the large night's jobs, and is no quicker. The targets for scans, hints and awaited faults are still missed.

## Where a job on an index spends its time

The guess was that loading took most of it, since links and disks were idle. Samples of the node, twice a second, showed otherwise. They are of nodes of 256 MB on a busy machine.

| Job | Loading | Then |
|---|---|---|
| kraken2, mapped, cold | 2.6 s of 12.8. The disk gives 180 of its 200 MB/s. | 6.2 million lines, all through the loop |
| kraken2 | 3.7 s of 13.6 | 4.1 million lines |
| Four mapped ones, warm | 1.5 s of 10 | 3.2 million lines |

A sealed file of 1,280 MiB was read from the page cache into a heap, on a quiet node of 1 GiB. That took 4.1 s, against about 1.1 s plainly, in two parts that do not overlap.

| Part | MB/s | What binds |
|---|---|---|
| Until the node is full | 430 | The reading thread. It takes 2.1 µs for each KB, against 0.9 plainly: the seal's hash, a digest, a second copy, and a fault for each 32 pages. |
| The overflow | 210 | The disk, which has been idle until then |

**Not built:** the note of a long read says that it will overflow, so the writes could begin with it. That would take the load to the thread's 2.7 s, and spare the night's kraken2 and bwa 1.5 to 2 s each.

## A scan

One thread scans a mapped index of 2.5 times a node of 512 MB, at a fast site that always borrows. One run each, on 32 quiet cores that waited 0.2 s for their host.

| Variant | Thousands of pages fetched a second | On their way | Shards' CPU with polling; the loop's, µs a page |
|---|---|---|---|
| A window of 1,024, topped up at half | 127 | 188 | 22; 3.1 |
| **4,096, topped up at 85%** | 267 | 322 | 26; 2.6 |
| And eight shards at once, with no bound on requests | 222 | 544 | 27; 2.9 |
| And batches of evictions four times as large | 265 | 645 | 26; 2.6 |

So the guess that the loop's work for each page binds was wrong at this rate. A shard takes whole stripes of 256 pages, and 512 to 1,024 pages kept only two or three of them busy.
The loop would bind at about 380,000. The product tops up after each 256 pages, and gives the long window only to a stream that has the faults to itself. That is 2,730 pages on this node, and 4,096 from 768 MB on. **That form was not timed.**

**Installs of runs** are in the commit "Install neighbours that were ordered in one call", which the next takes out. By a profile, all that one call for 16 pages can save is a twentieth of a shard's work: the rest is decrypting, copying and new memory.
It was not timed. It also kept pages committed while the shard received more, and the loop cannot take those back from a shard that has lost its core.

## A long path

On real machines with round trips of 2 ms, a loading thread got 4 to 25 MB/s. The length of the path was not the cause: with `--net-delay 2ms` a scan made 590 MB/s.
Uneven delays were. `Window` took each answer that came 2 ms late for a queue, and closed to 16 pages.

MB/s of a warm index with `--net-delay 2ms`, and `cluster fault --jitter 8ms` on the reader. One run each on a busy machine, with the job's start.

| Rule | Mapped | Read through a buffer | Read into a heap | |
|---|---|---|---|---|
| As it was | 23 | 30 | 28 | |
| At least a page for each 16 µs of the path (41f0e43b) | 129 | 315 | 176 | On a link of 400 Mb/s it queued for 20 ms, and faults went to disk. A test found that. |
| **It shrinks only if no answer of the last 8 ms was quick, and grows at half the pace** | 105 | 236 | 75 | The machine was twice as busy. |

At the full pace it overshot on the slow link. Growing only by answers within 0.7 ms left it closed.

## Hints

Eight threads of `probes` on an index fetched 73,000 to 91,000 pages a second, with only 28 to 46 on their way of the 380 that the link allowed. No memory was lacking, and four shards were as quick as eight.
So the scouts' supply binds, and not orders or installs. Threads still waited 11,000 to 14,000 times a second. On a busy machine a run found 16 pages, of a lead of 256, before the next began. Why was not traced.

## A needless wait

A fault that waited for credit slept on when an order or the loop had brought its page, for up to the 100 ms after which the loop takes over. The paging simulator reported a thread that nobody woke in about one seed of 400.
Such a fault is now served at once, and its place in the queue gives its credit back.

Whether that is among the causes of waits over 50 ms is not known: `tests/promises/run full-load` has not been run on a quiet machine since.
