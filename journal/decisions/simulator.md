# The simulator's trials

**Result.** The simulator runs the real core and stores with pages of 32 bytes, so a seed takes a tenth of a second. 100,000 seeds gave no wrong byte, and seven stalls that were then fixed.

## Choices

- **The real core, with small pages.** Pages are 32 bytes, while links and disks are charged for
  8 KB. A seed then takes about a tenth of a second. A page's bytes derive from one number, so the
  model of what it should hold costs 8 bytes.
- **The real stores too.** I began with a fake disk and fake write-back. But a check of "saved data
  survives" against a fake store tests the fake. The daemon's disk queue, scratch store and volumes
  do no I/O of their own, so the trials run them. Volumes need full-size pages, and take every eighth
  seed.
- **A few kinds of fault a seed**, each kind with a chance of 40%. With all kinds at once, nodes die
  before a slow fault can matter.
- **The deadline is checked from outside the owner**, by wrapping its set above and its backing
  store below. The owner's own figure for the wait would agree with itself.

## Can it fail?

I broke four things in turn, and counted the seeds that noticed.

| Broken | Failing seeds |
|---|---|
| Guests are not dropped for own demand | 433 of 500 |
| A fault never turns to the disk for a silent lender | 173 of 500 |
| A sync saves nothing | seed 16, the second with volumes |
| The version is not part of a page's check | **0 of 500** |

The last was a hole in the workload. Both stores are logs, and in a short trial they hardly ever
give a name to a second content. A mapping that is rewritten in place now does, and 6 of 2,000 seeds
catch it. That is still rare, since an old push must arrive after a newer one at the same lender.

## What it found

| Seen as | Cause |
|---|---|
| Every miss goes to disk in an idle cluster (5 seeds of 2,000) | A lender that had been silent was never used again, if its first answer was to a lease, or if its link was forgotten first. |
| A client stalls (half the seeds, once sealed files came in) | Eviction paused when a sixteenth of memory was neither resident nor free, taking it to be on its way to disk. A bulk read's charges are not. |
| A client stalls (7 seeds of 100,000) | A volume with a failed sync pinned pages, a bulk read's charge no longer fit, and all faults queued behind it. |
| A new job's misses go to disk for eight epochs | Pages of a sealed file that nobody read any more made memory count as scarce. Unused sets now make way. |

Seeds 1 to 100,000 ran at commit b95c063. None gave a wrong byte, a lost write or a missed deadline.
Seven stalled as above. They pass since 813373b, and a unit test keeps the case. The whole set was
not run again.

## Where the checkers were wrong

- The deadline was judged in the middle of the turn in which a paused node caught up.
- A volume's read may see a write that is not yet answered. That is allowed, since they overlap.
- The last job assumed an empty cluster, but shared pages rightly outlive their readers. They are
  dropped before it now. That is weaker, so `tests/unit/directory/repair_test.cc` checks that they make way.

## Speed

The lost rack at 800 nodes is 60 million faults, and had never finished. Its profile is flat: no function
has 6%, and the top twenty wait for cache misses. Huge pages for the heap gained nothing. But no packet
takes under 75 µs, so sixteen worlds can run apart for that long (d46ceaa). Five simulated seconds fell
from 50 s to 14 s on 8 cores, and the whole run takes under five minutes. The comparisons stay on one
thread for each policy, since they watch every packet.
