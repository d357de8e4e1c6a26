# Serving misses on threads of their own

**Result.** Shards are on by default wherever a process has [lanes](lanes.md). They make 1.2 to 2.8 times the pages a second of 0.5.0 under load, and a lone thread waits a little less.
**The targets for throughput are missed by a factor of 1.4 to 5.** On a heap eviction binds, on an index the wake-ups do, and in a scan the loop does.

## Problem

One loop decides every page, and ends near 33,000 faults a second. [The interfaces](shard-interfaces.md) were drawn before any shard existed. This entry has what was built, and where it differs.

## Figures

`bench/run shards --seconds 2 --reads uniform` on nodes of 512 MB, on a VM with 32 AMD EPYC cores that ran nothing else. **Each figure is of one run,** not alternated.
Its cores waited for the host's for 12 s of the 67 s that the rows of 64 threads took, for 7 s of 61 s in those from `write` on, and for 0.4 s of 68 s in those of one and eight threads.
The rows of 0.5.0 with a range are from three runs on another such VM. Rates are thousands of pages a second, and CPU is the daemon's µs for each, with polling.

| Row | 0.5.0 | Shards | p50; p99, µs | CPU; the loop's | Shards' work a page, µs | Target |
|---|---|---|---|---|---|---|
| 1 thread | 4.3 (p50 203) | 4.6 | 188; 672 | 264; 57 | 52 | No slower |
| 8 threads, heap; index | 27 | 29; 27 | 229; 684 | 148 with four shards, 233 with eight | 55; 70 | 40 |
| 64 threads, heap | 32 to 33 | 52 | 422; 7,100 | 113; 12 | 44 | 137 |
| 64 threads, index | | 64, 68 | 502; 5,100 | 111; 10 | 75, 67 | 137 |
| Fast site, heap; index | 21 to 28 | 50; 78 | 392; 8,900 | 113; 9 | 46; 62 | 200 |
| `write` | 12 | 35 | 1,099; 6,000 | 182; 24 | 24 | 100 |
| `busy` | 25 | 30 | 638; 8,700 | 173; 14 | 59 | 50 |
| `ahead` | 22 | 46 | 184; 751 | 152; 14 | 48 | 250 |
| `scan` | 63 | 90 | 212; 5,800 | 27; 8 | 15 | 380 |

Shards served 97% to 99% of the pages in these rows, but 90% in `write`.

### What binds

| Row | Evidence | Next to try |
|---|---|---|
| Heap, 64 threads | The credit was empty at 63% to 70% of the loop's looks, with about 50 faults queued for it. The agent's three threads spent 39% of their samples spinning for a kernel lock, and 32% in flushing other cores. | Eviction in place, or fewer flushes. See [sweeps.md](sweeps.md). |
| Index, 64 threads | The credit was empty at 4% of the looks, and eight shards worked for 70% of the time. On a heap, a quarter of their samples lay where `UFFDIO_WAKE` ends its interrupt, and a ninth where a send wakes the lender. | More lanes, or wake-ups from the thread's own core |
| The same | Scouts cannot help dependent reads, but made 74,000 runs and took 1.6 cores. Over a quarter of the loop's samples lay in waking other threads, probably those. | Scouts that give up for longer |
| `scan` | The loop was busy for two thirds of the time, and the thread that makes its calls for a fifth. Each page still has a `Load`, an order, an arrival and an eviction there. | Orders of whole runs |
| 8 threads | No credit was lacking, and four shards were as quick as eight. The median wait is 40 µs longer than a lone thread's. | Not explained. Flushes by the agent are the suspect. |

## Choices

Options without a number were weighed and not timed.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a shard learn of a page? | It reads the page tables. A word for each page, by address. | The word, of 8 bytes. Entries of the tables are packed, are a stored format, and move when a chunk unfolds. |
| When are pages offered? | All at once. When each leaves, and a chunk at the loop's first miss there. | The latter. One rule covers forks, moves, cuts, images and take-overs, and a missing offer costs only time. |
| What keeps a claim void that was taken back? | A serial number. The shard's ticket in the word. | The ticket, which also finds the claim for a second fault. A shard does not use it again before that claim has ended. |
| Where must the loop take offers back? | At each of a dozen callers. At one place. | `AddressSpace` does wherever content changes, `Loader::load` before it loads, and `Loader::withdraw` has shards rest. Written lines changed a slot behind all three, and now go through `replace_slot`. |
| Who applies an event that a shard has read? | News in a ring. The lane keeps it for the loop's ordinary read. | The lane, so that events and take-overs have one path. |
| Do shards rest for lines? | Yes. They install only read-only pages meanwhile. | Yes. A written line changes an absent page, and most misses are lines then. |
| Foreseen pages | Hints that the loop forgets. A `Load` that a shard carries out. | The `Load`, so receipts, streams and joins work as before. That is what binds a scan. |
| Patched pages | Hand them back. Let shards read patches. The loop orders each with a copy of its patch. | The copy. The loop moves patches about as it packs them. It costs a second hop, which is why `write` has a median of 1.1 ms. |
| Faults for scouts | Hand all faults back. Tell of misses afterwards. | Afterwards, but the loop names the threads whose next fault it wants first. |
| How many shards? | Eight. By their work. | By their work. Halving below 15% kept eight for 8 threads, at 233 µs of CPU a page. Four made 29.1 against 28.9, at 148. So they halve below 22%, which was not timed again. |
| Early wake-ups | None: one thread's median 223 µs, and 27.5 with 8 threads. On a shard that polls: **188, and 28.9.** | They were deleted from the loop, as planned. A lone thread would then have been slower than the 203 of 0.5.0, so shards have them. |
| Sitters | Delete them. Give them to shards. Leave them to the loop. | Left. They still serve memory outside the arena and nodes under 100 MB. They were not tried on shards. |

## What failed

- **Credit as a pool.** A fault waited 4 ms for credit, and then went to the loop. There it queued behind up to 256 pages that had been asked for as credit, while newer faults took those.
  On a loaded machine its p99 was 30 to 40 ms, against 13 to 15 without shards. Faults now draw places in one queue, and little is asked for beyond those that wait.
  **That alone did not cure it:** at a load of 85 on 32 cores the p99 stayed near 30 ms, and the job was a third slower than without lanes. The agent's batches took about 15 ms each there.
  With the next cure too, scouts foresaw 43,000 and 47,000 pages against 52,000, and the job was no slower. Its p99 is still 23 to 30 ms, against 15.
- **Scouts that heard too late.** A scout must start while its thread still waits. At first only a fault at which it might hold the thread went to the loop, and it heard of the others in a batch.
  `pagelend-access probes` with four threads, on a node of 256 MB and a loaded machine, then made 13,000 reads a second, against 35,000 to 43,000 without lanes. Scouts had foreseen 1,400 pages, against 95,000.
  Handing back each fault that may start any run gave 32,000 and 35,000. Leaving faults on ordered pages to the shard, and waking the loop for their arrival, gave 38,000 and 46,000.
  **The table above is from before that.** Its `ahead` shows the loss, and its other rows now hand more faults back while scouts are on trial.
- **Charging a thread as a table.** Its 0.8 MB lay within the tables' allowance, so several processes took a daemon past its bound. Charging it afterwards then showed as an excess. Room is now made first.
- **A lost wake-up,** which the simulator found. A patched page's fault went to the shard by its page's address alone, and the loop forgot it. If the shard declined, a thread in the second half slept on. The loop now keeps that fault too.
- **A wrong guess:** that the loop's 4 µs a page would bind first. It takes 9 to 12 with polling, and is idle enough at these rates.
