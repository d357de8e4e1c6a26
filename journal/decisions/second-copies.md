# Second copies

**Result.** Lenders copy hosted pages to *mirrors*, in memory that counts as free. After a lender's death a job kept about 70% of its speed in the worst second, against 11%.

**Extended** by [stripes](stripes.md), where whole copies do not fit.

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

The owner could also push each page twice. That was not built: its link and its deciding thread are what limit a job, and lenders are idle.

## Parity, and a wider spread

Jobs have since become quicker, and read lines. These are the same job and kraken2 (`--pairs 400000`) after a kill, on the same kind of VM.

| Option | Worst second: dependent reads | kraken2 | Longest wait, ms | Memory for each page hosted |
|---|---|---|---|---|
| Refill from disk alone, 8 lenders | 36% | | 25 | 0 |
| The same with the pages spread over 24 | 58% | | 31 | 0 |
| Parity of four lenders (cebed05, removed) | 50%, 59% | 9%, 48% | 36 to 77 | A quarter at best |
| **Second copies** | 68%, 66% | 60%, 78% | 14 to 19, and once 337 | 1 |

The first two rows had a line changed so that no mirror starts. A wider spread helps because the fullest lender holds 62 MB and not 104. The
disk still needs a second for each 200 MB, so it cannot scale to a lender of 8 GB.

With parity a mirror kept the exclusive or of four lenders' ciphertexts, so owners did not change. One parity page needs no erasure code, and
ISA-L was not used. It lost three times over. A line of 256 bytes costs three whole pages and a second round trip to rebuild. Every page that
leaves a lender must be sent to its mirror once more, and in the unit tests a burst of those left stripes behind. And 21 to 269 faults still went to the disk.

## A slow lender

A lender that answers after 10 ms is never silent, and never misses the deadline of 13 ms. The job ran at 11% to 15% for as long as that lasted.
Hedging each late request would still cost 3 ms for one fault in eight. So after four late answers in a row its mirrors are asked first, and one
request in 250 ms finds out whether it has recovered. The worst second is then 90% or more.

## The repair was the slump

On 8 GB nodes no fault went to the disk, and yet the job nearly stopped. The fullest lender held about 600 MB.

| Repair | Worst second, on 8-core VMs | On 10 cores of a 32-core VM |
|---|---|---|
| At full speed | 10%, 7% | 12%, 9%, 9% |
| Pages are lent anew at 80 MB/s | 23% | 25%, 5%, 60% |
| That, and a lender rests between copies | 46%, 37% | 39%, 26%, 58% |
| At 32 MB/s, and replicas lie in small pages (eb1b1df) | 80%, 21% | |
| That, and a rest of six times a copy's round trip (9c2fb62) | 39%, 51%, 55% | 44% to 53% in nine runs |
| **And of 24 times, after a mirror's death** (e4c0bc6) | 45%, 46%, 43% | Not measured |

There were three causes, and each hid the next. Moving a page costs the owner's threads about 30 µs. The first touch of a huge page took these VMs
9 ms, in which the mirror served nobody. And the four lenders that had used the dead one as a
mirror all copied anew at once. On 1 GB nodes the first two paces changed nothing that the noise let me see.

So the aim of 60% is missed on 8 GB nodes, and the last step has not been shown to help. On the 8-core VMs p99.9 is still 6 to 7 ms, which fits the huge pages
that the lent pages themselves lie in. Touching those ahead of time, on another thread, is what I would try next.

The price is time without a second copy: 600 MB take 19 s to lend anew, and longer to copy. The better design is for a mirror to adopt its replicas,
which moves nothing. It needs the owner's records and leases to follow, and was not built.

A lender draws its mirrors without knowing racks. When three lenders of eight died together, some pages lost both copies, and the worst second was 18%.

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
