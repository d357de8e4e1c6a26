# Dirty pages that have hardly changed

**Result.** The few changed bytes of a dirty page stay in the node's memory, and its old version on the disk and the lender. Random updates became 1.8 times as quick, with a sixth of the writes.

**Extended** by [written-heaps](written-heaps.md) and [patches-on-shards](patches-on-shards.md).

## Problem

A page may go to a lender only once it is on disk. Eight threads that count 7.5 million k-mers in a table of 1.4 times a
1 GB node change about three words of a page between its fetch and its eviction. Commit b0467c2 wrote 25.8 GB for that in
130 s, which is all that its disk can take. In RAM the job takes 2.7 s.

All figures are from `bench/run large-job random-writes` and `sparse-writes` under the default conditions, on an 8-core AMD EPYC VM
with Linux 7.3 that also runs the eight lenders.

## Options

| Option | Result |
|---|---|
| Log the changed blocks of 256 B on disk, and push the whole page | Not built, but bounded by a run in which writes are free: see below. By arithmetic, changes add up between whole writes, so it would save about two thirds of the bytes. Every eviction still pushes 8 KB, a read from disk takes two requests, and the log needs cleaning. |
| Fetch the old version at eviction, and compare | It costs as much as the push that it saves. |
| Keep the changed blocks in the node's memory, found by a hash for each 256 B | A page gets 41 updates in this job, which would fill 23 of its 32 blocks. |
| **The same with blocks of 32 B, found by hashes of rows and columns** | Chosen. The old version stays on disk and at its lender, so a dirty eviction costs what a clean one does. |

Three million updates, one run each but for the last row's four:

| | Seconds | Written | Lenders' CPU |
|---|---|---|---|
| No patches | 55.2 | 10.9 GB | 51 s |
| No patches, `--disk none`: the best that any log on disk could do | 33.0 | 10.6 GB | 47 s |
| Patches, `--disk none` | 29.2 | 1.6 GB | 24 s |
| **Patches** | 30.9 to 31.9 | 1.7 GB | 23 s |

## Finding the changes

A hash for each 32 B would take a quarter of the page. So the 256 blocks are a square, with a keyed hash of 64 bits for each
of its 16 rows and 16 columns, which is 256 B. The hash is a sum over blocks, so one changed block moves its row's hash and
its column's by the same random number, and equal differences pair off. Where changes share rows and columns, every crossing of
the rest is taken: a few blocks too many, and never one too few. CLNH gives a proven chance of 2^-64 for a missed change, and
takes 0.55 µs a page together with an independent hash of the whole, against which a rebuilt page is checked.

Hashes are needed only for resident pages, and a patch's bytes only while its page is away. They are taken as a page is
fetched, while at least a quarter of such pages go on to leave as patches.

A page that is mostly zeros is a patch to nothing. Patches cannot be evicted, so one that goes unused while the node evicts
three times its memory is written out.

## Result

Whole jobs, old and new in turn. The aim was four times as fast, and it is missed.

| | b0467c2 | b1170b3 | Written, before and after |
|---|---|---|---|
| `random-writes` | 129.9; 138.6; 134.5 s | 80.1; 98.2; 90.3 s | 25 GB; 2.5 GB |
| `sparse-writes` | 39.1; 41.4; 40.2 s | 22.3; 22.7; 22.7 s | 7.5 GB; 1 MB |

The old build is bound by its disk and the new one by a processor, so only the new one follows the VM's drift: an earlier run
took 73.7 s. Later, while the host took 9% of the VM's time, a build that had done three million updates in 31 s needed 63 s,
and b1170b3 had not finished them in 100 s. Patches and their hashes take 5% to 9% of the node, which costs 16% more fetches.

On a 64 MB node, with and without patches, kraken2 has 444,500 and 443,500 misses, and bwa 94,600 and 90,900. Neither's time changes.

## What stands between this and the link

The link could carry the job's 2.7 million misses in 18 s. The daemon's deciding thread is full at about 45,000 a second, with
a flat profile that is mostly misses in the processor's caches:

| Part | Share of that thread |
|---|---|
| Hashing, applying and storing patches | 24% |
| Finding pages in the tables, for scouts and for the policy | 15% |
| Waking threads, and installs that no worker took | 11% |
| Receiving, sending and decrypting | 17% |

The whole machine spends 326 s of CPU, over a third of it in scouts, so eight cores could not do this in under 41 s
even with every part spread out. Four times b0467c2's speed needs writes that move less than a page: see [written-lines.md](written-lines.md).

| Tried | Result |
|---|---|
| A direct-mapped cache before the page table's tree | Kept. `PageTable::find` fell from 7.7% to 4.3% of the thread. |
| Prefetching the entries of a scout's whole report | 31.8 and 31.6 s against 31.9 and 30.9 s. Dropped. |
| Huge pages for the daemon's heap | 20.0 and 19.2 s against 21.3 and 19.2 s, for 1.5 million updates. Dropped. |

## Eviction's batches

A node of any size kept 1 MiB free, and its agents took 32 dirty pages at a time. For 1.5 million updates, two runs each:

| Victims chosen at a time | Pages in an agent's batch | Seconds | The job's CPU, agent included |
|---|---|---|---|
| 32 | 32 | 21.9; 21.0 | 15.6; 15.6 s |
| 128 | 64 | 21.3; 19.9 | 13.2; 13.0 s |
| 484 | 64 | 19.5; 20.7 | 12.7; 14.0 s |
| **484, a 256th of the job's cap** | **256** | 20.9; 19.4 | 12.8; 12.1 s |

An agent then takes about 9 µs for a dirty page, so it could evict 110,000 a second. Half of that is the
[check for references](pins.md), and a quarter or less the moves. It was never more than half busy, so a second batch
in flight and a second thread were not built. The 3 MiB of writes in flight were left too: they last 1.5 ms on a disk of
2 GB/s, which is fifteen times its latency.

## What we got wrong

- We blamed the larger batches for waits of 35 ms at p99.9. They were the same with every size. Faults queued for memory
  behind the scouts' thousand prefetches. They now go first, and p99 fell from 13 to 20 ms to under 6.
- We took a longest wait of 200 to 370 ms for a stall in eviction. It is one fault at the job's end, which waits while the
  node follows the `munmap` of the whole table. It shows only when that fault's page is away, as it now usually is.
