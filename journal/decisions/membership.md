# Joins and healings within 64 messages

**Result.** Each node counts its messages, and takes only the children that it can afford. Joins and healings at 800 nodes then nearly always stay within 64 messages an epoch.

## Problem

A quiet round cost the busiest node 33 messages, but a join cost up to 88, a healing up to 2,102 and a
cold start three for each node. At 10,000 nodes, the trial of a partition into halves never ended.

A log of the busiest node's messages by type, at 800 nodes, showed these causes:

| Cause | Seen | Remedy |
|---|---|---|
| One node had ten children in two rounds of one epoch | 65 | A node counts its messages, and takes the children that it can afford |
| Each child copied the member list from its parent | 75 to 115 | An outline of the list in the poll, filled in from former members |
| Every node greeted its absent seed after each plan | 1,561 | Absent seeds go up the tree, and the coordinator greets two |
| A dropped node asked everybody that answered to let it in | 104 | One request at a time, and one invitation for each group |
| A greeting, an answer and a request for each new node | 2,457 | A crowd is admitted unanswered. The floor is 799, and it costs 853. |
| A node that was cut off replaced silent heads without end | 281, while apart | Replacing is paid from the allowance too |

## Options

The rows build on each other. Simulator, 800 nodes, rough network, seeds from 1, which were also used
for tuning. The final figures in `docs/figures/coordinator.md` use seeds from 1001.

| Step | Healings over 64; most messages | Worst healing, epochs | Worst time for both sides to settle |
|---|---|---|---|
| Before | 87 of 120; 1,584 | 2.70 | 19.9 |
| Allowance, outline, seeds up the tree | 15 of 120; 157 | 2.34 | 13.9 |
| Replacing limited by the allowance | 9 of 216; 91 | 2.38 | over 40 |
| Only members that have just reported are handed over | 10 of 216; 76 | 3.66 | 10.0 |
| Three quarters must have reported; a busy node takes one child, not two | 0 of 288; 64 | 3.00 | 10.8 |
| Replacing is free while most heads answer | 1 of 288; 66 | 3.22 | 10.9 |
| **The others are handed over too, as doubted** | 2 of 288; 68 | 2.24 | 11.5 |

Not built:

- Sending each half the other's members down the tree. At 10,000 nodes that is seven messages for each
  child. Both halves already know each other's boots, which are 16 of a member's 22 bytes.
- Choosing heads so that consecutive rounds never share one. It needs agreement on round numbers and
  on the ring, which a merge has neither of. The allowance is local.
- No early round for a join. A node would wait half an epoch on average, also in an idle cluster.
- Redirecting greeters. The seed would send one more message for each, where it now sends none.

## Wrong guesses

- The outline first listed runs of consecutive addresses. Halfway through a partition of 10,000 nodes
  the members are scattered, it no longer fitted, and a healing cost 305 messages. With a bit for each
  address it cost 60.
- Slow settling looked like slow discovery. It was revival: a node that had missed the removals took
  over or handed its list to another group, and the dead came back as trusted members. Removing them
  again dropped some live nodes, which then had such a list.
- Holding every replacement to the allowance made 3 of 360 plans late after the loss of a rack, up
  to 2.42 epochs. Where most heads answer, time now counts for more.
- Counting a plan as recent for two epochs was too short. A successor's plan is older than that when
  the coordinator dies while gathering, so it ranked its own round as a group of one.

## What it costs

On a rough network, the worst of 900 cold starts took 3.12 epochs, where the worst of 800 took 2.16 before.
A single join takes 0.16 epochs instead of 0.06, since its contact waits by rank in case there are many.
A node with fewer children sends larger samples, so two or three plans an epoch pass the MTU at 800
nodes. At 10,000 nodes on a rough network somebody is doubted in most rounds, and the outline raises a
node's bytes to 2.7 KB an epoch.
