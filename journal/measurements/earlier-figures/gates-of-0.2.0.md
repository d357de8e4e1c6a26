# Figures: what lending costs

These figures are of the commit that [speed.md](speed-of-0.2.0.md) names, under the test conditions, on an idle 8-core AMD EPYC VM. Each result is a median and a
range. Bold figures miss their target.

## A lender's own jobs

`bench/run gates lender --repeats 5`. The lender has 64 MB, and is as full as lenders get while every page has a place. Three borrowers with
eight threads each fetch as fast as they can, from other cores. In each trial minimap2 runs once on the lender and twice on a node that does not lend,
always on two cores that it shares with its daemon. The second control against the first is the noise. The targets are a slowdown of 5% in the median and 10% at worst.

| Row | The job | Hosted, MB | Pages served a second | Lending | Noise |
|---|---|---|---|---|---|
| `small` | 4.4 s, with a small index, so that most hosted pages could stay | 45 | 1,035 | -2.7% (-18% to **+26%**) | -3.7% (-9.2% to +0.8%) |
| `growing` | 10 s, and it takes 46 MB back | 46 | 150 | -1.7% (-13% to **+34%**) | -6.1% (-14% to +36%) |
| `brief` | The same in 1.5 s | 46 | 409 | +5.0% (-21% to **+54%**) | -0.2% (-11% to +2.5%) |

The medians meet their target, `brief` only just. Every worst trial misses, in `small` and `brief` by more than the noise. Five trials are too few
to settle either on these machines.

A lender with no core to spare
[drops most of its guests](../../../docs/epochs.md#what-a-node-offers), which their owners then read from disk. The pushes that first fill
a busy lender are not limited in this way.

## A full cluster

`bench/run gates full-cluster --seconds 10`. Each of five nodes runs a job, with and without lending in turn, three times. Times
are geometric means over the nodes, against the median without lending. The target is 3% at most.

| Row | Each node's job | Lending | `--lend off` |
|---|---|---|---|
| `random` | Random reads of 90 MiB | +1.1% (+0.3% to +1.4%) | -0.3% to +0.3% |
| `rewrite` | Rewriting 128 MiB | +1.5% (-1.9% to **+4.6%**) | -1.4% to +2.6% |
| `sequential` | Passes over 128 MiB | **+3.6%** (-3.8% to **+7.3%**) | -5.9% to +2.5% |
| `scraps` | As `random`, but two nodes' jobs just fit | -5.6% (-5.7% to -3.9%) | -3.4% to +2.3% |

The median of `sequential` misses the target, though its runs without lending differ by more than that. The fifth row, `programs`,
runs the short night's five programs. It was stopped before it gave a result, and is not measured for this release.
