# Placing evictions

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
