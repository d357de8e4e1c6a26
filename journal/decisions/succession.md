# Coordinator succession

**Result.** If the coordinator fails, ten ranked successors take over a sixteenth of an epoch apart. A new plan is then in force within about two epochs.

## Problem

In the original design the node with the largest weight coordinates next, and nothing happens if it
is dead. A new plan must be in force within two epochs, also when the coordinator dies with three
successors or with its rack, and no node may handle more than 64 messages an epoch meanwhile.

## Options

Simulator, 800 nodes. Each cell is the worst of 40 or more trials (five steps of a round, kill and
pause): epochs until the last node has a new plan, and the most messages at one node in an epoch.

| Who takes over, and when | Coordinator lost | With three successors | With its rack |
|---|---|---|---|
| Nobody, as in the original | never | never | never |
| Anybody, after a random delay of up to an epoch | 1.26; 60 | 1.52; 237 | 1.60; 287 |
| By rank, later ranks sharing turns (removed in 1064898) | 1.44; 46 | 1.86; 162 | 1.52; 74 |
| Ten ranks a quarter of an epoch apart | 2.14; 50 | 2.32; 54 | 2.32; 58 |
| **Ten ranks a sixteenth apart** | 1.44; 46 | 1.82; 49 | 1.58; 60 |
| Ten ranks a 64th apart | 1.26; 47 | 1.38; 48 | 1.48; 64 |

Random delays are as quick and need no ranks, but with 800 candidates several always start before
the first one's poll reaches them, and all poll the same ten heads.

A 64th is better in the simulator, whose timers are exact. It is 8 ms, and a process on a busy
machine is often later than that. With a sixteenth, 800 real processes had no needless takeover in
40 epochs at a load of 40.

## Choice

The heir is the largest weight, as in the original: it is the node with least to do. Successors are
not ranked by weight, because one idle rack would hold them all. They are the heads of the next
round's ten branches, which every node works out from the ring. So they are scattered, and each hears
directly from whoever starts first.

Timers run from the last poll, not from the last plan. A coordinator that dies while gathering then
costs the same as one that dies before it starts, and a slow one is simply overtaken.

## Wrong guesses

- The coordinator left itself out before cutting the ring. That moved some cuts by one, so successors
  were no longer heads and several took over: 169 messages (1e6af3e).
- Giving every rank a turn within 1.4 epochs looked safe. When the coordinator died halfway through
  its polls, half the cluster had missed one, and hundreds started rounds. Ranks beyond ten now wait
  2.5 epochs. The price is paid by the small side of a partition, which often has none of the ten.
- That wait made a node that had been dropped during a short partition return after 3.7 epochs. It now
  asks a random member when a poll is half an epoch late: 1.7 (fc63008).

## With lost packets

With 1% loss on top of the faults, the last of 800 nodes took up to 2.36 epochs, and a node handled
up to 69 messages. The guess was that asking for a lost plan sooner could only trade the one for the
other. A log of the last node's and the busiest node's messages in each bad trial showed five causes
instead, and none needed that trade (74d5a5f).

| Cause | Remedy |
|---|---|
| A head lost both polls, which happens in one round in a hundred, and then had no plan for a whole epoch | Three polls in the time of two. A node that was never polled takes a plan too, from a member that it greets. |
| After a coordinator's death, ten children asked each parent twice for a plan that it lacked too | Each node asks members at fixed distances round the ring, so each is asked by one. That pays for five tries. |
| A takeover that lost to the dead coordinator's half-sent round restarted everybody's timers | Turns count from when the round should have begun. |
| A head's replacement was the first of its members, which headed a piece already | It is the last, a leaf. A node with two parents serves only the later. |
| Rank 1's turn fell on the instant at which its lost poll was repeated | It comes a little later. |

| Worst of the four kinds of loss; trials | New plan, epochs | Messages | Steady messages | Join |
|---|---|---|---|---|
| Before; 4,000 | 2.68 | 101 | 66 | 2.62 |
| The first three remedies, plans also sent to silent children; 1,200 | 1.90 | 83 | 58 | |
| And the last two, without the rule on two parents; 2,000 | 2.16 | 77 | 50 | 2.62 |
| All, no plans to silent children, and a new node greets four times; 4,000 | 2.04 | 69 | 50 | 1.78 |
| The same at 00568bd, where the seeds draw other losses; 4,000 | 1.86 | 69 | 48 | 2.60 |

Sending plans to silent children lost because a node next to a dead rack has up to six of them.
No number of tries makes a bound certain under random loss. What is left needs a dead rack and
several losses at one node.

Wrong guess: asking whoever tells of a newer round for its plan looked harmless. A node that had been
dropped got a greeting in answer, which told of a newer round, and so on without end. A transcript
test showed it as a second request to join.
