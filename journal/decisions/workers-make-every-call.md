# Workers make every call

**Result.** The workers had been off under real jobs. They then stayed on, and made all of the loop's system calls for pages.

**Replaced** by [shards](shards.md) and [serving threads](serving-threads.md).

## Problem

Real jobs got 28,000 to 45,000 scattered pages a second, where the link carries 152,000. We had blamed the structure of the loop, since no function of ours stood out.
Adding its samples up by system call showed something else: **[the workers](pages-land-on-workers.md) were off.** Under minimap2 they used 0.04 cores, and the loop spent 61% of its time in the kernel,
a quarter of all on rousing sleeping cores.

They had been tuned on scans. A real job's loop is full of hints and victims long before its copies take the 30% of a core that called them. They left after a gap of 3 ms, and for 32 ms whenever the loop had waited briefly for its core.
While they napped, the loop still made all wake-ups and sent all pushes.

## Options

| Design | Verdict |
|---|---|
| Shards that read faults, and fetch and install without the loop | Not built. The test network's delay, patches, images and events all lie between a reply and its install, and would exist twice. It would spare the loop one of its three visits to a page, under 2 µs. |
| The loop as a lock, which each worker takes for its batch | Not built. The tables would move between cores, and a holder that loses its core stops everybody. |
| Reading faults without closing the installer's gate | Unsafe. Afterwards nothing tells whether a copy came before an event or after it. |
| **Workers that stay and make every call, and records without allocations** | Built |

- Workers come at 16% of a core, and their number follows their measured work. Awaited tasks count half, or an eighth if workers would nap, since each hand-over delays them.
- All datagrams go through two rings, one of which keeps their order. That replaced the loop's `sendmmsg`.
- A page's load, fetch and request come from pools and are named by handles, which fit into a `std::function`. A request is found by its ticket in a flat array.
- Short requests that nobody waits for leave 50 µs apart, so they grow with the traffic, and light traffic is not delayed.

## Steps

Single runs on 16 cores of a busy host, unless it says otherwise.

| Change | Without | With |
|---|---|---|
| Workers that stay and make every call, still from 30%. Look-ups, thousands of pages a second | 46 | 38: they were off half of the time |
| From 16%, with pools and pacing. random-writes with an NVMe disk, three runs in turn | 38, 53, 32 | 49, 48, 43 |
| Three such nodes on the 16 cores | 27 | 31 |
| Three nodes with eight threads of dependent reads each, thousands of reads a second | 28 | 30 to 35 |
| Pacing alone, on 32 quiet cores. The daemon's and the lenders' CPU seconds for 2 million random writes | 58; 32 | 50; 29 |
| Pacing at 100 µs | 50; 29 | 52; 29, and a third more waits |

We first read the second row as 28 against 58, and its commit says so. Those runs had different disks and neighbours. The old build is as quick whenever its workers happen to be on.

The pools were not timed alone. In profiles, `malloc` and the functions that they touch went from about 14% of a loop that took 23 µs a page to about 9% of one that took 14.

## Napping or polling

The large night on 32 quiet cores at 5e431958, once each.

| Workers | Jobs an hour | kraken2; its median wait, µs | minimap2 | random-writes | The machine's CPU |
|---|---|---|---|---|---|
| Poll if awaited tasks take 25% of a core and 8 cores are idle; sitters | 281 | 21 s; 720 | 48 s | 62 s | 1,614 s |
| Always nap; no sitters | 275 | 16 s; 592 | 51 s | 67 s | 1,561 s |
| Always poll; no sitters | 320 | 18 s; 344 | 45 s | 55 s | 1,586 s |

Naps save no CPU over a whole job, since it then lasts longer. So workers now poll from 2% and 4 idle cores. Lenders and full machines still nap.
One night of 137 had looked like the price of naps and sitters, since the VM waited 601 s for its host. In these three it waited 2 to 4 s.

## What is left

kraken2 with `--lines off` made 60,000 to 71,000 pages a second, and its loop took 12.7 µs for each at the best:

| Handler | µs a page |
|---|---|
| Examining hints and starting their fetches | 2.8 |
| Reading and serving faults, with waits for the agent's moves and for the gate | 2.3 |
| Scouts' reports | 2.2 |
| Choosing and settling victims | 1.7 |
| Replies; installed pages; requests | 1.8; 0.7; 0.3 |

Most of that is cache misses. Workers took 22 µs: about 7 to copy, 5 to send, 3 to nap, 3 to receive and decrypt, and 1 to wake. So **10 µs for the daemon and 3 for the loop are missed by far.**
The window was not the limit: it stood above 300, with 60 pages in flight.

At 39ee92b1, on 32 quiet cores, an owner at a fast site received 12.3 Gb/s for one scan, at 4.0 µs of the loop and 15 of the daemon for a page. `micro fast-site` gave 1.15 and 1.08 times `--lend off`.
`micro ahead` made 1.9 to 2.0 Gb/s, but its scouts hardly ran, so it measured faults.

A lender's row of 12 Gb/s, against 24 in another run, first looked like a loss. Its loop can spend over half of its time on fresh memory, which the VM's host must supply.
