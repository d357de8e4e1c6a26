# The coordinator at 10,000 nodes, before 0.6.0

[The manual](../../../docs/figures/coordinator.md) has the method and the present figures. These are of the same seed.

| | Median and worst epochs; most messages |
|---|---|
| New plan: coordinator lost | 1.26, 1.28; 34 |
| With its three successors | 1.55, 1.58; 41 |
| With its rack of 40 | 1.27, 1.40; 46 |
| An inner node lost | 1.20, 1.20; 35 |
| Longest gap between plans, slow coordinator | 1.18 |
| A dead node has left | 1.52, 1.62; 35 |
| A new node lends | 0.19, 0.36; 46 |
| 40 new nodes lend | 0.38; 58 |
| 40 that know the same member | 0.16; 46 |
| Both sides of a partition settle | 5.86, 8.74; **102** |
| One plan after a partition heals | 0.38, 0.64; 57 |

On another seed, the halves of a partition took 29 epochs and 131 messages to settle. In 0.6.0 this seed's worst is 37 epochs and 162 messages, which was not traced.
