# A lender passes its pages on

**Result.** A lender that needs its memory sends its hosted pages straight to another lender, and then tells their owner. With 5 s of notice, disk reads fell from 718 MiB to 12.

## The problem

A lender that needed its memory sent pages back to their owner, which decrypted them and pushed them again. That ran at a fixed 500 MB/s, began 16 MB ahead of
the lender's job, and stopped after 32 MB of drops. An announced job moved nothing, and shared pages were only dropped.

## The design

Ciphertext is not bound to its lender, so it goes straight to another one. The lender draws that with its own budget, and sends through its own window
of pushes, so the rules against herds and congestion hold without new code. The owner gets one small message for each run, and keeps the version.

| Option | Verdict |
|---|---|
| Through the owner, without the fixed pace | Not built. Each page crosses the busiest link twice, and costs the busiest thread two passes of the cipher. |
| The owner chooses each new lender | Built only for [far lenders](racks.md). A lender in need would wait for many owners, some of them asleep or cut off. |
| The new lender tells the owner | Not built. That news could arrive after the old lender's "missing", which sends a fault to the disk. |
| **The old lender tells, once the pages have arrived** | Chosen. It serves them until then. |

## Figures

One job of 3 GiB on 1 GiB has five lenders of 3 GiB, and jobs fill four of them as fast as they can. One run each, at a load of 50 to 90. This is passing on by itself.

| | MiB from disk, before | After |
|---|---|---|
| The jobs come unannounced | 1,154 | 517 |
| They are announced 5 s ahead | 718 | 12 |

Four lenders share the last one's link there, and their jobs outrun it. `bench/run outages` has jobs that grow at half the link's speed, on three lenders of nine.
These runs had 16 cores to themselves, on a busy machine, and include [adoption](stripes.md).

| Case | Worst second | From disk |
|---|---|---|
| `reclaim`, before (848d0d81) | 58% | 8.4% |
| `reclaim` | 83%, 65%, 65% | 0 |
| `announced`: 500 MiB had left within the first second | 94%, 79% | 0 |

Three more runs of `reclaim` shared their machine with two simulations. Their speed swung threefold even before the event, and the worst second was 209%, 75% and 47%, with at most 0.7% from disk.
Why the job stays at 80% to 90% after the pages have moved was not found out.

## What went wrong on the way

- I first let pages leave as far ahead as the forecast said. A node that took an eighth of its memory in 10 ms then moved pages for nothing. A job is now expected to double at most.
- Answers with pages may overtake each other. One that lacks a page must not overtake the news of its move, so those keep their order.
- A passed page must not replace one that is there: the owner may have sent a newer version meanwhile.

## What is left

- The news of a move is sent once. If it is lost, that run comes from disk.
- A lender whose mirrors fold sends each page twice as it leaves, which halves its speed.
- Pages that no mirror adopts are still lent anew at a fixed 32 MB/s, unless faults go to the disk.
- What passing on costs the lender's own job was not measured.
