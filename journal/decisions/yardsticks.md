# Yardsticks for placement

**Result.** Placement is compared with separate models of exact LRU, the original policy and random placement, over the same traffic.

The current figures are in docs/figures/herding.md.

## Models, not plug-ins

The yardsticks could have been other `Placement`s under the real owner. But the original policy also
differs in what a lender gives up and in what a fetch does, and exact LRU has no placement at all. So
they are separate models over the same traffic. They see every hit, keep exact ages and send no
messages, which flatters them. A test checks them against arithmetic on uniform keys.

The traffic never waits. With jobs that wait, a policy that misses more would get fewer accesses, and
the counts could not be compared. Only the lost rack, which is about speed, has jobs that wait.

The original policy's description leaves three things open, and I chose them without tuning: M is at
most a sixteenth of all frames, a page is old after a second, and forwarding stops when under one
frame in a thousand is old. Guests look half as old again. On uniform keys it then matches exact LRU,
so it is no straw man.

## How the real policy moved

Thousands of disk reads on 100 nodes.

| Traffic | First run | At the first release | Exact LRU | Original | Random |
|---|---|---|---|---|---|
| Uniform, 80% | 27 | 0.1 | 0 | 0.2 | 479 |
| Uniform, 120% | 345 | 265 | 175 | 176 | 667 |
| Uneven, 120% | 131 | 91 | 46 | 68 | 203 |
| Moving, 80% | 73 | 3 | 0 | 66 | 155 |
| Moving, 120% | 185 | 87 | 20 | 92 | 234 |
| Ambush, 100% | 76 | 6 | 0 | 70 | 180 |
| Loop, 120% | 1,292 | 478 | 4,618 | 4,323 | 2,906 |
| Scan, 120% | 620 | 153 | 1,054 | 1,051 | 752 |

The steps are in placement.md and replacement.md, and later ones in offers.md and leftovers.md.

## Wrong guesses

- I expected the gap to exact LRU to lie in where pages go. With steady traffic nearly all of it was
  frames that nobody used. At 120% demand the cluster lacks only 2.8% of its size, so each 1% of
  unused frames adds a third to the disk reads. That is why there is a second LRU, on the frames that
  a node can use. Reaching 1.1 times exact LRU there would need a reserve of about 20 frames, less
  than one batch of evictions. Wrong again: the reserve can stay, and hold pages (leftovers.md).
- I expected the original policy to herd. With perfect ages and no link to overrun, its model does
  well on steady traffic, and beats ours at 120% demand. It loses where idleness moves, because a
  starting job's node drops its guests.
- Exact LRU is not always hopeless on a loop. On 20 small nodes at 120% it took the missing frames
  from the lenders' own jobs, and beat us fourfold.
