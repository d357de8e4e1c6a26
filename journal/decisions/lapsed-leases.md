# A lease that runs out frees nothing

**Result.** A lender keeps a silent owner's pages, and counts their memory as free. After a cut of 6 s a job read 21 MiB from disk, in place of 2,113.

## The problem

A lender freed a set after two and a half epochs of silence. So 6 s without its link cost an owner all that it had lent.

The trial: a job of 3 GiB reads at random with eight threads, on a node of 1 GiB with a simulated hard disk and five lenders of
3 GiB. Epochs last 2 s. Its link is cut for 6 s. One run each, on 32 cores with a load of about 100, so speeds swing by a quarter.

| | Freed on lenders | Read from disk | Percent of its speed, in each second after healing |
|---|---|---|---|
| Before | 3,072 MiB | 2,113 MiB | 4, 3, 3, 3, 3, and at most 25 for 24 s |
| After | 0 | 21 MiB | 74, 94, 105, 115, 122 |

The first second includes the wait for the next probe of a lost lender, which is up to 0.8 s. Five minutes were tried
only in `tests/unit/owner/outage_test.cc`.

## The design

The owner already kept its records of a lost lender's copies, and versions keep old ones out. The rest is the lender's:

- **Lapsed pages are room.** They count as free in offers and replies, and go before any other hosted page. Free memory is used
  before them. Only an emergency, which drops the outermost pages, ignores that order.
- **The lender asks.** Expiry had also cleaned up after a lost release and after a reboot. Now the lender asks the owner once an epoch,
  and any other boot that the roster has at its address. A daemon that does not know the set ends the lease.
- **The owner is told what went.** Notices sent during the cut would be lost, and a page that is wrongly believed to be lent is no hole, so
  each would cost a seek of its own. The lender lists the set's runs when it lapses, and sends the difference when it is revived.
- **An hour ends it.** Or a dead machine's pages would keep second copies out for ever.

## Options that were not built

| Option | Why not |
|---|---|
| A longer lease | A dead owner's memory could not be lent for that long. |
| Only give the pages the highest age, as for a sleeper | Old pages give way only once a plan has set a cutoff. Until then the cluster looks short, and stops making second copies. |
| Free them when the roster shows a new boot | That daemon may have taken the job over, and the roster may be out of date. |

## What is left

Pages that are dropped in the cut's first two and a half epochs are not told of again. The owner finds each by a miss.
Lapsed pages do not give way to second copies.
