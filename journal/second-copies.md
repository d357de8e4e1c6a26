# Second copies

## Problem

A job that makes 25,000 faults a second runs on a disk that serves 500. When one lender of eight died, an eighth of its faults
went to that disk, and the job fell to 11% of its speed until refill had caught up. The quantiles hid it: p99.9 was 1.7 ms.

## Options

`bench/run large-job dependent-reads --steps 3000000 --fail HOW --at 25`: 8 threads, a heap of 1.4 times a node of 1 GB, eight
lenders, on a VM of 8 cores. One run each. The fullest lender held 217 to 239 MB.

| Option | Worst second | The seconds after the failure | Pages from disk |
|---|---|---|---|
| Refill alone (b0467c2), killed | 11% | 11, 38, 85, 86% | |
| **Copies from lender to lender** (ee71539), killed | 76% | 84, 90, 93, 101% | 0 |
| The same, paused | 62% | 82, 80, 75, 89% | |
| The same, cut off | 86% | 86, 95, 100, 95% | |

Quicker refill was built too ([cold-start.md](cold-start.md)), and reads 190 MB back in 1.1 s. That is the disk's full speed, so
it cannot save the first second, and a lender of 8 GB would need many.

Two options were not built:

- **The owner pushes each page twice.** The owner's link and its one deciding thread are what limit a job, and lenders are idle.
- **Parity.** It needs a quarter of the memory, so it would protect a fuller cluster. But a private page changes alone, so each
  push would also change a parity page, and a rebuilt line would take four replies. It is the next design to try if clusters turn
  out to be over half full most of the time.

## Choices

Ciphertext is bound to its page's name and version, and not to its lender. So a lender can hand it on without a key, and the owner
checks a replica exactly as it checks the page. A stale replica is a miss. Nothing new has to be right, and one mechanism serves
private and shared pages, and their lines.

The owner keeps no record of replicas. Each lender names four mirrors, and a hash of the run says which has a page.

I first meant to store replicas as hosted pages of the oldest age. They would then have counted as used memory, and half-full
lenders would have made the cluster believe in a shortage. They are a store of their own, whose memory counts as free.

Only pages that have stayed for half a second to a second are copied, so that a job which rewrites its heap does not double its
lenders' work. Such a job is also the least protected.

A mirror does not say which replicas it has dropped. The lender compares counts, and starts again elsewhere if an eighth are missing.
