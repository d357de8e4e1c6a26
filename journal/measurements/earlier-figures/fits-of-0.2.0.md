# Jobs that fit, and forked pools

These are from an 8-core AMD EPYC VM with Linux 7.3. The benchmarks alternate the two ways that they compare, and check every answer.
Times are medians in seconds, with their range. The VM drifts by more than most of the differences.

## Real programs

`bench/run fits --runs 4`, on a node of 2 GiB. Each program has 8 threads or processes. The target is to be within 3% of a plain run in the median,
and 10% at worst. Both are met, with +1.7% and +4.3%.

| Program | Plain | pagelend | Slower |
|---|---|---|---|
| kraken2 | 2.12 (1.99–2.17) | 2.08 (1.95–2.20) | -2.1% |
| bwa | 2.93 (2.73–3.11) | 2.99 (2.80–3.26) | +2.1% |
| minimap2 | 2.92 (2.74–2.99) | 2.88 (2.76–3.00) | -1.2% |
| MEGAHIT | 3.17 (3.13–3.33) | 3.28 (3.23–3.40) | +3.5% |
| SPAdes | 5.31 (5.00–5.36) | 5.54 (4.73–5.90) | +4.3% |
| sort | 2.86 (2.85–2.92) | 2.90 (2.83–3.02) | +1.4% |
| xz | 1.33 (1.31–1.34) | 1.35 (1.33–1.36) | +1.8% |
| zstd | 1.14 (1.02–1.21) | 1.16 (1.06–1.26) | +1.9% |
| g++ | 2.61 (2.31–2.96) | 2.53 (2.42–2.79) | -3.1% |
| sqlite3 | 3.03 (2.98–3.06) | 3.08 (3.05–3.12) | +1.5% |
| perl | 0.92 (0.91–0.93) | 0.92 (0.92–0.94) | +0.3% |
| A forked Python pool | 1.18 (1.17–1.20) | 1.23 (1.21–1.25) | +3.9% |

SPAdes varies most: another set of two runs gave +10%.

## Patterns of memory calls

These come from the same command. Each does little but what pagelend makes slower, and all but one are over 10%.

| Pattern | Plain | pagelend | Slower |
|---|---|---|---|
| 1 GiB of scattered first touches by 4 threads | 0.45 (0.44–0.46) | 0.51 (0.46–0.52) | +12% |
| The same in a mapping of 4 GiB | 0.46 (0.45–0.48) | 0.50 (0.50–0.52) | +9% |
| Dependent reads with huge pages | 1.23 (1.14–1.52) | 1.71 (1.23–2.23) | +40% |
| The same, in another set of 12 runs | 1.26 (1.11–1.50) | 1.44 (1.31–1.69) | +14% |
| 100,000 small mappings | 1.40 (1.39–1.42) | 1.65 (1.63–1.67) | +18% |
| `realloc` in 50,000 steps | 0.29 (0.29–0.30) | 0.34 (0.34–0.35) | +18% |
| 2,000 short processes | 3.32 (3.29–3.35) | 5.22 (5.07–5.35) | +57% |

The job has as many huge pages as the plain run, and why it is slower is not known. Starting a program takes about 1 ms longer in a job.

## A forked pool on a heap that does not fit

`bench/run large-job look-ups --lenders 4 --steps 30000000`, and the same with `forked-look-ups`, three times each. Eight workers read a
table of 1.4 times a node of 1 GB, which takes 4 s in RAM.

| Workers | Seconds |
|---|---|
| Threads | 15.2 (14.8–19.9) |
| Forked processes | 28.9 (27.0–29.9) |

The pool takes 1.9 times as long, which misses the target of 1.25. [The journal](../../decisions/forked-heaps.md) says where the time goes.
