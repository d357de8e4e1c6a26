# Pages land on workers

**Result.** Workers received and decrypted expected pages into shared buffers, so that the loop saw only their headers.

**Replaced** by [shards](shards.md) and [serving threads](serving-threads.md).

## Problem

The loop spent [12.5 µs on a page](../measurements/page-path.md) of a stream, and a 10 Gb/s link brings one every 6.6. It touched each page's bytes up to five times: to receive,
to hold it for the test network's delay, to decrypt, to copy it for a worker, and to install. The old workers polled, came only at 96% load, and were sent home if they gained under 15%, as they did for streams.

## Options

| Design | Verdict |
|---|---|
| Shards with their own ports, keys, nonces, windows and retries, as planned | Not built. Retries and windows would exist twice, once outside the simulator, and sites would open more ports. Opening a header is under 1% of the loop, so moving it gains nothing. |
| Hand the encrypted page to the installer, which decrypts and copies | Not built. A fetch could then fail after its delivery, and patches, volumes and the mount all need plain bytes. |
| **Workers share the socket, and land expected pages in shared buffers** | Built. |
| A lender's workers send straight from its frames | Not built. A frame can be reused meanwhile for one of the lender's own pages, in the clear, which would then go out on the network. |

The loop notes each request's name, cipher and buffer under its ticket. A reply shows its tickets in the clear. A worker receives it, checks and decrypts each page into its buffer, and hands
the loop only the header. That passes the delay, the losses, the envelope and the replay window as before. The installer recognises the buffer, and a worker copies from it, four neighbours to a call.
So the policy only learns that some decryptions are already done, and nonces stay on one thread. The loop does not wait for a worker that is decrypting, and does the workers' tasks itself if they are silent for 240 µs.

Under the test conditions a page may now be decrypted during its injected delay, as it was already received during it. It is installed no sooner. A lone fault takes the old way.

Waking a core costs the waker about as much as two pages. So while pages flow, the loop and the first worker nap for 60 µs instead of polling or waking each other. Further workers are called by full ones, and
leave when half idle. That replaced the stints and rests of `WorkerCount`.

## Steps

On 32 quiet cores without AVX-512, where AES-GCM takes 3 µs a page. Single runs of 2.5 s under `perf`, in Gb/s, with the loop's µs a page. The strided scan reads every thirteenth page over a 10 Gb/s link.

| | One scan | Four scans | Strided | A lender | 64 threads, % of the link |
|---|---|---|---|---|---|
| Before. The first two are from the earlier entry. | 5.5 (12.5) | 4.9 | 4.4 (14.6) | 17.8 (3.7) | 30 |
| Landing, and a window of up to 384 (d64141b2) | 7.7 (7.7) | 8.0 | 5.2 (11.1) | **10.6** (6.2) | 22 |
| Lenders take turns, read-ahead of 1,024, readers lie in, lenders get workers (d2cb06fc) | 8.6 (6.8) | 8.7 | 6.4 (9.2) | 23.1 (2.7) | 30 |

The middle row is from another VM than the other two. One thread's fault took 183 µs before and 178 after.

## Wrong guesses

- **That the owner bound a stream.** With its loop relieved, the eight lenders' loads added up to just one core: an extent is 256 pages, so a window of 128 kept one lender busy at a time.
- **A leaky bucket that was capped before it leaked.** A lender's turns last milliseconds, so it always looked idle and never called a worker. Hence 10.6.
- **That the rest was our own code.** Proving access to each guessed page took three system calls, 30% of the loop. Proving the farthest page once did not help, since proofs expire every 256 guesses. Going backwards does.
- **Grouping by the oldest request** made long messages, but served a stream from one lender. Plain turns do both, with less code.
- Measuring beside other work was useless: a loop that waits for its core calls no workers.
- **That workers' memory was too little to count.** With workers forced on, the daemon of a 32 MB node had 3.7 to 4.2 MB of its own, in four runs, and `test_job_node_and_scouts_stay_within_the_limit` allows 3.5.
  Buffers took 0.4 MB, stacks 0.3, and the rest is the landing's slots and the allocator's arenas. No one part could shrink enough, so a node under 64 MB now has no workers.
  Most system tests and fault rounds have such nodes. To reach workers with them, lower `kLeastBytesForWorkers`.

## What is left

No target is met. Three later changes have not been timed: the backward proof (6d8d274f), a window that grows past the loop's own delays, and a loop that naps although jobs fault (both 47f47533).

- **An owner** is probably bound by eviction now. In a scan on a busy machine, 240 to 1,570 pages waited for memory on average, and 50 to 100 were in flight. Its workers took only 1.3 cores on the quiet one.
  The loop comes next: 25 Gb/s leaves it 2.6 µs a page.
- **The daemon's CPU** for a page of a scan is 17 µs, against 12 to 17 before, and for the strided scan 21 against 16. The loop polled throughout those runs.
- **A lender** spends 60% of its loop on the one copy from a frame into a datagram.
- **Dependent reads** are as before. The loop spends 28% of its time at a kernel lock, by all signs the userfaultfd's, so they still need several descriptors.
- Hints that come a few at a time make messages of two to five pages. Holding them back for company was not tried.
