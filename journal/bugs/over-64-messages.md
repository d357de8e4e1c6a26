# Over 64 messages

Found by reading the manual and journal of 0.4.0 against its promises.

**KP60, partly fixed.** A node passed 64 messages in a partition, as a rack joined, and at a cold start. The benchmark gave each node one seed. With all hosts listed, as at a site, it was worse.

| Cause | Fix |
|---|---|
| Every new node greeted the first host, and five others, who each formed a small group. | The hosts form a tree by their order. A new node greets the one above it, and passes on those who ask it. |
| A node greeted all hosts while its request to join was under way. | The sweep starts slowly, and pauses once anybody is heard. |
| Joiners called for up to five rounds an epoch, and cut off the one under way. | They wait for it, and call for no third round in an epoch. |
| A plan with hundreds of new members made every child copy the roster. | Those beyond 128 come in with the next poll, whose tree allows for copies. |
| While most heads answered, silent ones were replaced whatever that cost. | Replacements, repeated polls and answers to other branches all depend on the allowance. |

`sim_coordinator starts`, `heal` and `crowd` at 800 nodes, from seed 1001. Cells are the busiest node's messages in the worst of 12 seeds, or of 6 for `starts` before.

| | Before | After | Rough network: before | After |
|---|---|---|---|---|
| All start at once | 1,266 | 49 | 1,260 | **83** |
| All start over two epochs | 1,391 | **109** | 1,389 | **104** |
| 200 start at once | 400 | 59 | 340 | **82** |
| 200 start over two epochs | 210 | 53 | 848 | **70** |
| 40 start at once | 92 | 42 | 99 | **66** |
| Halves of a partition | 75 | 60 | 79 | 61 |
| 40 are cut off | 73 | **70** | 77 | **67** |
| 40 start, and know one member alone | 51 | 45 | 61 | **91** |
| All start, and know one host alone | 853 | **859** | 859 | **888** |

**What failed.** The small side of a partition still passes 64 in one seed of six, since several of its nodes start rounds at once, and reached 101 among 2,000 nodes. Larger reserves there made it worse, up to 109.
A busy node that left joiners to the next poll took 168 messages from a crowd that kept asking.

**Cost.** Trees are narrower after a busy epoch. On the rough network, the slowest rack joined in 2.6 epochs and not 1.2. A node whose host above is down joins three eighths of an epoch later. Nodes of 0.4.0 still greet the first host.

**Tests.** `NodesThatKnowAllHostsStartWithin64MessagesANode` and `TheHalvesOfAPartitionSettleWithin64MessagesANode`. Expected to fail: `test_no_node_handles_over_64_messages_of_an_epoch`.
