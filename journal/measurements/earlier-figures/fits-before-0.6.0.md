# Jobs that fit

`bench/run fits kraken2 bwa minimap2 megahit spades sort --runs 3` alternates plain runs with runs on a node of 2 GiB, and checks every answer. It ran at b70090c8, on the machine of [speed.md](speed-before-0.6.0.md).
Times are medians in seconds, with their range. The target is to be within 3% of a plain run in the median, and 10% at worst. The median is +2.3%, and two programs miss.

| Program, with 8 threads | Plain | pagelend | Slower |
|---|---|---|---|
| kraken2 | 1.64 (1.64–1.64) | 1.60 (1.59–1.68) | -2.1% |
| bwa | 2.43 (2.32–2.59) | 2.37 (2.35–2.66) | -2.3% |
| minimap2 | 1.89 (1.87–1.89) | 2.00 (1.92–2.05) | +5.7% |
| MEGAHIT | 2.80 (2.72–2.92) | 2.77 (2.71–2.83) | -1.1% |
| SPAdes | 3.91 (3.89–4.08) | 4.80 (4.34–4.91) | **+23%** |
| sort | 2.39 (2.35–2.52) | 2.66 (2.37–2.68) | **+11%** |

Those two took +4% and +1% under 0.2.0, and the cause is not known. The benchmark's six other programs, its patterns of memory calls and a forked pool were [last measured for that release](fits-of-0.2.0.md).
