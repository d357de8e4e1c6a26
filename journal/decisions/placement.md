# Placing evictions

**Result.** Each owner gets a share of each lender's room, which every reply brings up to date. That keeps herds off a few lenders, and has under 1% of pushes refused in steady traffic.

## Problem

Weights are stale within milliseconds. Used as probabilities, they let 800 nodes overrun a few
lenders. Used as fixed budgets, they make a job that has just started wait an epoch, and each page
that it cannot place costs 8 ms later.

## Options

`pagelend-sim compare SCENARIO --nodes 100`, one seed, at 9dd5695. Cells are thousands of disk reads,
the share of pushes refused, and messages lost to full links, start included. The losers were
one-line changes made for the measurement. Differences under 10% in `moving` are noise.

| Option | herd, 10 idle | uniform 1.2 | moving 0.8 |
|---|---|---|---|
| Draw by each lender's last known room, no shares | 1,835; 9.7%; 70,336 | 462; 17%; 19,628 | 42; 13%; 2,133 |
| Shares, fixed for the epoch | 1,794; 0%; 0 | 363; 0.5%; 0 | 63; 5.3%; 0 |
| **Shares of the room in each reply** | 1,780; 0%; 0 | 360; 0.3%; 0 | 49; 4.7%; 5 |
| The same, freeing a copy earns nothing | 1,746; 0%; 0 | 380; 0%; 0 | 58; 3.4%; 1,261 |
| The same, no pacing | 1,778; 0%; 12 | 363; 0.5%; 970 | 49; 4.8%; 383 |
| The same, 4 lenders in a sample, not 24 | 1,780; 0%; 0 | 367; 0.6%; 0 | 49; 3.7%; 112 |

Four lenders nearly do here. Twenty-four still fit one packet, and hold a job many times its node.

| Free duplicates when less is free than | moving 0.8 | ambush |
|---|---|---|
| An eighth | 66 | 67 |
| Three tenths | 48 | 57 |
| Always | 47 | 55 |

A quarter was chosen: nearly all of the gain, and a roomy cluster still saves its pushes.

With the present replacement policy, which pages should give way? Cells are disk reads, and the share
of pushes dropped within their epoch.

| The cutoff is at least | uneven 1.2 | uniform 1.2 | loop 1.2 |
|---|---|---|---|
| An epoch | 77; 2.3% | 258; 5.0% | 601; 8.3% |
| Twice the usual victim's age | 83; 2.0% | 260; 5.0% | 486; 1.5% |
| **The same, and older victims lose earned places too** | 90; 0.03% | 260; 0% | 487; 0.8% |
| 2.8 times, likewise | 95; 0% | 260; 0% | 467; 0.1% |

This is a real trade: staying under 1% of wasted pushes costs uneven keys 16% more reads, and saves
loops 19%.

## Where the frames go at 120%

`uniform 1.2` made 1.5 times the reads of exact LRU. Demand exceeds memory by only 22,700 of the
819,200 frames, and 11,800 frames held nothing of use: (22,700 + 11,800) / 22,700 is 1.52.

| Frames, mean of 12 s, before f805f92 | 50 lenders | 50 full nodes |
|---|---|---|
| Reserve for pages in transit, 64 a node | 3,200 | 3,200 |
| Headroom for evicting ahead, 64 a node | | 3,200 |
| The rest of an eviction batch | | 950 |
| Duplicates, and pages whose release is on its way | 960 | |
| Slack and held-back memory | 270 | |

The first two rows are constants, and the others what remains of measured totals. So placement
wastes a tenth of the loss. To reach 1.1 times, a node could leave only 23 frames unused.

| Option; thousands of reads, seed 1 | uniform 1.2 | uneven 1.2 |
|---|---|---|
| Exact LRU | 175 | 46 |
| Before | 264 | 91 |
| **Hosted pages fill the lender's reserve** (f805f92) | 240 | 83 |
| A quarter of the batch and headroom | 240 | not run |
| That, and an eighth of the reserve | 199 | 69 |

The last two were rejected without a run on real nodes. They leave 16 pages of headroom, less than one
run of 32, so faults would wait for evictions, and this simulator's traffic does not wait. Even they
miss the target. The chosen one saved 8% on both traffics with seeds 21 and 22.

We guessed that the miss was an effect of 64 MB nodes. It is not only that: the reserve is a 128th of
a node up to 1 GB. With uneven keys most of the miss outlasts the lost frames. The cutoff's trade
above, and seeing only faults, are the suspects; they were not separated.

| Nodes, before f805f92 | Frames unused | uniform 1.2 | uneven 1.2 |
|---|---|---|---|
| 100 of 64 MB | 1.4% | 1.51x | 1.95x |
| 24 of 512 MB | 0.9% | 1.41x | 1.96x |
| 8 of 2 GB | 0.5% | 1.25x | 1.77x |

## Refusals

With moving idleness, five refusals in six came from lenders that had closed for a job. Owners kept
sending: a returned page went back to its neighbours' lender, and a fetch earned a place there,
because "full" and "closed" were both a room of zero. Seed 1; the losers were a few lines each.

| Option, in `moving 1.2` | Reads | Refused | Overruns |
|---|---|---|---|
| Before | 87 | 3.2% | 171 |
| A: returned pages close their lender's account | 85 | 2.7% | 382 |
| B: A, and a closed lender earns no places | 87 | 1.8% | 454 |
| B, and a closing lender tells every owner | 86 | 1.2% | 427 |
| B, telling them whenever its room falls to zero | 85 | 1.2% | 308 |
| B, pacing all pushes always | 87 | 1.7% | 0 |
| B, pacing all pushes while scarce | 88 | 1.8% | 0 |
| B, pacing the start of refills always | 86 | 1.7% | 0 |
| **B, pacing the start of refills while scarce** (0b56390) | 87 | 1.7% | 0 |

Telling every owner still misses 1%, and sends up to a datagram a node on the path of the job that
has just started. Pacing pushes sends a burst's victims to disk, and pacing every refill would
interrupt the repair of a roomy cluster. Each owner still learns of a closing by one refused burst.

Nodes of 256 pages refuse for another reason: a 64th of their pages is too little slack for shares
that are rounded at random. This is `herd` on 1,000 such nodes, 100 of them idle.

| Slack | Refused, seeds 1 to 3 | Seeds 11 to 13 |
|---|---|---|
| A 64th of the hosted pages | 2.5 to 2.6% | 1.9 to 2.3% |
| That and the root of the room | 1.6 to 2.0% | |
| That and twice the root | 1.7% (seed 1) | |
| At least the root of the hosted pages, with B | 0.9 to 1.2% | 0.9 to 1.1% |
| **The same, but the root counts up to 16** | | 0.9 to 1.3% |

At 10,000 nodes, the share refused fell from 3.3% to 2.0%.

Fewer refusals do not save reads, since a refused page is offered elsewhere. They cost a few. These
are 14 runs of `moving 1.2` and `ambush 1.0` with seeds 21 to 27; only the bound of 16 was chosen
after seeing them.

| Version | Reads | Refused, mean | Runs with overruns |
|---|---|---|---|
| Before | 917 | 3.5% | 3 |
| B, paced refills, slack of the whole root | 933 | 2.2% | 0 |
| The root up to 16 (0b56390) | 927 | 2.2% | 0 |
| **And the reserve** (f805f92) | 853 | 2.3% | 0 |

## Wrong guesses

The first design is 32119d4; c79e8e3 removed these parts of it.

- A share doubled while a lender's room shrank by little more than the node itself had sent. Within
  one burst that is always so, and every node concluded that it was alone. Fixed shares of a fresh
  room need no such estimate.
- A budget was spread evenly over the epoch when demand exceeded supply. Jobs load in bursts, so pages
  went to disk while memory was free. Pacing now only protects each lender's link.
- A sixteenth of the pool was kept displaceable for surprises. Draws then displaced live pages on full
  lenders while others had room: 26,000 in `uniform 0.8`.
- Refill from disk started whenever memory seemed free. With one idle node it read two million pages
  that had nowhere to go. It now needs the credit for a whole read.

Later, earned places that outlived a plan turned out to be granted twice, since the lender had counted
them in its weight. Dropping them all ended the refusals but left 12% of idle memory empty and cost
15% more reads, so sixteen are kept (8d24588).

## Grants

The frames above are now used (leftovers.md), and closings are softer (offers.md). That left two faults
of shares. They follow the last epoch's demand, but where jobs come and go, last epoch's loader has
finished and this epoch's has a thousandth of the room: its victims went to disk beside free memory.
And shares of under a page, rounded at random, caused the refusals on small nodes.

| Option, seed 1 | moving 1.2: reads; refused; overruns |
|---|---|
| Shares alone | 53; 1.7%; 127 |
| Four fifths of the weight shared equally | 56; 1.9%; 565 |
| A share of at least a tenth | 59; 4.6%; 2,918 |

Larger shares only start more refills on the same memory. So a node without credit now asks, and the
lender reserves room. Means of seeds 1 to 4, and of 1 and 2 for the herd of 1,000 nodes of 256 pages.
These and the next section's losers were switches in a build that was not committed.

| Option | moving 0.8 | moving 1.2 | Herd: refused; soon dropped |
|---|---|---|---|
| No grants | 2.6 | 49.2 | 0.25%; 0.9% |
| Grants, beside shares rounded at random | 0.8 | 45.5 | 1.45%; 1.2% |
| Only grants, from lenders with under 256 pages of room | 1.2 | 46.8 | 0; 0.5% |
| Grants, beside shares rounded down (70bd3b6) | 1.2 | 45.6 | 0; 0.6% |

Pacing credit throughout a shortage (5a0baa0) then took runs with an overrun link from 16 of 64 to 1.
I had chosen all this on 100 nodes, and the full sizes broke it twice.

- With 8 idle nodes of 800, links were overrun 10,000 times. Equal shares that are rounded down all reach
  one page at the same moment. The random rounding had been spreading them out.
- At 3,000 and 10,000 small nodes, reads rose from 1.07 to 1.12 times exact LRU. The slack, which no
  grant reaches, was over a 32nd of the pool, so the cluster never counted as full.

| While memory is contested | moving 1.2 | uneven 1.2 | Refused on 400 nodes of 1,024 pages | Overruns in the herd |
|---|---|---|---|---|
| Paced credit, then grants (5a0baa0) | 38 | 56 | 1.2% | 10,227 (70bd3b6) |
| The same, but no credit under 8 pages | 38 | 55 | 0.5% | not run |
| **Only grants** (e340809) | 41 | 53 | 0.3% | 0 |

These are means of seeds 1 and 2. Grants cost `moving` about 7%, and I took that for a bound on what can
reach a lender that does not depend on chance. Making refills wait for twice the credit won some of it
back. By accident one sweep ran with promises that lapsed at once, and had 560 overruns a run: it is the
reservation that protects the link, not the asking. Credit stays for a roomy cluster, where it saves a
round trip.

## Tried for moving idleness, and left out

Each changed the reads of `moving 1.2` by under 4%, which is noise there.

- Refilling only spans with 8 to 24 holes. It saves a quarter of the long reads, and would leave a lost
  lender's scattered pages on disk.
- No refill while the cluster is full, or passing leftovers on before one.
- Displacing as soon as less is free than an epoch's demand, or an eighth of the pool, or without the
  cutoff's floor. Jobs last ten seconds there, so a guest of three seconds is hardly colder than a fresh
  victim: each kind of page on disk was faulted on about once in three.

The last is why a deep shortage stays well above exact LRU, which has seen every hit. In seed 23 the
two have about as many pages on disk (66,000 and, by estimate, 60,000), but make 169,000 and 119,000 reads.

## Free memory before old pages

At 800 nodes, 2 to 3% of idle memory stayed empty under the traces. Owners draw by room, and a lender
with old pages showed thousands of them, so one with a few free frames was hardly ever drawn.
Thousands of reads, seed 1.

| Option | P6, 800 nodes | OLTP, 800 | OLTP, 100 | uneven 1.2, 100 |
|---|---|---|---|---|
| Exact LRU | 256 | 463 | 44 | 46 |
| A lender shows all its old pages | 301 | 501 | 45 | 49 |
| Displacing only with under a 128th free | 428 | 502 | 55 | 49 |
| It shows 16 at a time | 242 | 455 | 101 | 52 |
| **It shows 64, a 128th of its memory** (f1f066f) | 253 | 467 | 46 | 50 |

## Before and after

Means of seeds 51 to 58 on 100 nodes, which chose nothing. "Before" is e4530ed, so both sides have the
corrected count. Cells are thousands of reads; pushes refused; pushes given up within their epoch.

| Traffic | Exact LRU | Before | After (f1f066f) |
|---|---|---|---|
| uniform 1.2 | 205 | 267; 0; 0 | 208; 0; 0 |
| uneven 1.2 | 55 | 86; 0; 0 | 58; 0; 0 |
| OLTP | 106 | 95; 0; 0 | 101; 0; 0 |
| moving 0.5 | 0 | 0.3; 5.4%; 11% | 0.1; 0.2%; 1.0% |
| moving 0.8 | 1.5 | 11; 3.6%; 12% | 3.4; 0.1%; 9.3% |
| moving 1.2 | 29 | 81; 2.1%; 15% | 45; 0.1%; 18% |
| ambush 1.2 | 24 | 73; 2.2%; 16% | 38; 0.1%; 17% |

OLTP's 1.5 times was seed 1's luck. On these seeds the slow start of displacement had been an advantage,
and behaving more like exact LRU gave that up.

## Overruns while the herd starts

With 8 idle nodes of 800, each of seeds 1 to 8 overran a link in its first three seconds. There were two causes.

- At 0.9 s, the plan still said that memory was plentiful, while nearly all its lenders had closed. All
  demand fell on the rest, and each of their replies renewed its sender's credit.
- At 2.3 s, a plan raised the cutoff. Victims that had been too old now took, all at once, the places
  that 792 owners had earned meanwhile. Each node now takes up a higher cutoff at a random time within an eighth of an epoch.

| A node stops spending credit, and asks, once | Seeds 1 to 8 with overruns | Packets |
|---|---|---|
| Before | 8 | 6,317 |
| Replies leave under a quarter of the pool free | 2 | 190 |
| Under half | 0 | 0 |
| Half of its sample's weight has closed | 2 | 82 |
| **A quarter has** | 0 | 0 |

All but the first row spread the cutoff. The third would make a cluster that is merely half full ask for
every batch. Seeds 11 to 18 then had no overrun, nor had seeds 11 to 14 with 24 and 80 idle nodes.

## Two traces that nothing was tuned to

P2 and P12, from the same collection as the others, made up to 2.6 times exact LRU's reads at 120% on 200 nodes.
Cells are thousands of reads, pagelend's and exact LRU's, for seeds from 1 (`pagelend-sim compare trace --nodes 200 --demand 1.2`).

| Run | P2 | P12 |
|---|---|---|
| 12 s after a warm-up of 8 s, as in the figures | 56, 21; 83, 66 | 36, 20; 45, 35 |
| The same for exact LRU with a 64th fewer frames | 62; 90 | 40; 62 |
| 40 s after a warm-up of 30 s | 190, 177; 240, 226; 238, 224 | 268, 321; 249, 250; 295, 292 |
| As the first, but the pages are loaded in a random order (`--shuffle`) | 137, 55; 140, 81 | 75, 26; 75, 45 |

So the ratio belongs to the first seconds of a shortage, and is 0.83 to 1.07 later. Two things make it.

- **The divisor is small.** These traces return to few of their pages, so exact LRU first drops pages that were only loaded,
  and reads a third to a tenth of what it does later. A 64th fewer frames double or treble that. pagelend leaves 5,000 to
  7,000 frames unused, a quarter of such a 64th.
- **Fresh victims find no place while older pages keep theirs.** P12 has 16,300 and 11,700 of them, beside 15,600 and 9,800 reads more
  than exact LRU. P12 is 25 times a node, so its jobs are still loading when the warm-up ends, and the first cutoff comes an epoch
  after memory has filled. Later, a node that sees no hits takes a busy page that has long been resident for an old one, and the cutoff turns it away.

My first guess was that exact LRU was lucky, since it drops the lowest block numbers first. Shuffling the order
should then have closed the gap, and it widened it: scattered victims leave one to a message, and up to 8% found no place.
I also tried cutoffs that supply three and ten times the demand. On 100 nodes with P2 shuffled they made 39,000 and 52,000 reads against
44,000, since a lower cutoff turns more victims away too. Neither was kept.
