# Run-ahead, read-ahead and the compressed tier: figures

These figures are of builds before release 0.2.0.

One job on a cluster of nine 64 MB nodes under the default conditions, with its index sealed, on an
otherwise idle 8-core AMD EPYC VM with Linux 7.3. Release 0.1.0 and commit b0ca39c were run alternately,
three times each: seconds are medians, with ranges. "No scout" is one run of b0ca39c with no
`pagelend-scout` beside it. Every output was that of a plain run. These VMs' processor time varies by a
fifth from hour to hour, so counts are firmer than small differences in time.

| Job | In RAM | 0.1.0 | b0ca39c | No scout | Waits | Pages fetched | Scout's time |
|---|---|---|---|---|---|---|---|
| kraken2 | 0.5 | 7.9 (7.8–7.9) | 5.7 (5.7–6.3) | 84.8 | 14,000 | 461,000 | 4.5 |
| minimap2 | 0.7 | 4.8 (4.6–5.1) | 4.9 (4.8–5.0) | 9.5 | 27,000 | 119,000 | 3.7 |
| bwa mem | 1.4 | 11.8 (11.8–12.0) | 11.0 (10.5–11.3) | 21.7 | 64,000 | 98,000 | 9.4 |
| MEGAHIT | 31.3 | 41.4 (38.6–41.5) | 35.8 (34.9–38.0) | 41.6 | 15,000 | 152,000 | 3.0 |
| MEGAHIT, other reads | 30.3 | 40.3 (39.1–42.8) | 39.3 (36.9–40.6) | 59.4 | 15,000 | 163,000 | 3.5 |
| SPAdes | 11.0 | 18.0 (17.7–18.7) | 17.3 (17.0–18.7) | 19.3 | 3,200 | 85,000 | 0.3 |
| kraken2, 4 threads | 0.3 | 6.7 (6.7–6.8) | 5.0 (4.9–5.3) | 43.9 | 15,000 | 471,000 | 5.1 |
| minimap2, 4 threads | 0.3 | 3.1 (3.0–3.2) | 3.0 (2.9–3.2) | 6.4 | 26,000 | 136,000 | 5.3 |
| bwa mem, 4 threads | 0.5 | 4.6 (4.6–4.9) | 4.6 (4.5–4.7) | 6.7 | 68,000 | 110,000 | 10.9 |
| MEGAHIT, 4 threads | 9.7 | 19.0 (18.9–19.1) | 14.8 (14.0–15.5) | 15.4 | 17,000 | 169,000 | 4.9 |

Those are the jobs of [benchmarks.md](../../../docs/benchmarks.md). The last three columns are b0ca39c's, from the
jobs' reports:

```sh
pagelend cluster up --dir /tmp/c --nodes 9 --memory 64M
pagelend run --dir /tmp/c --node 0 --report report.json -- kraken2 --db k2 --paired k_1.fq k_2.fq
```

## Other programs

| Job | In RAM | 0.1.0 | b0ca39c | No scout | Waits | Pages fetched |
|---|---|---|---|---|---|---|
| `sort -S 200M` of 62 MB of words | 0.7 | 5.1 (2.9–5.4) | 1.5 (1.5–1.7) | 2.5 | 2,600 | 19,000 |
| The same, 4 threads | 0.3 | 6.0 (5.5–7.9) | 3.2 (2.3–3.6) | 2.8 | 7,400 | 47,000 |
| Python, 100,000 look-ups in a dictionary of 600,000 | 0.2 | 8.5 (8.4–8.5) | 2.6 (2.6–2.8) | 2.6 | 2,400 | 2,700 |
| SQLite, 200,000 look-ups in 800,000 rows in memory | 0.8 | 29.7 (29.4–30.8) | 8.7 (8.6–8.9) | 8.8 | 4,300 | 10,000 |
| `samtools sort` of 250,000 reads | 0.9 | 2.6 (2.6–2.7) | 2.6 (2.6–2.7) | 8.8 | 5,000 | 81,000 |
| `xz -6` of 6 MB of words | 1.8 to 4.0 | 11.3 (10.6–11.9) | 11.0 (10.6–11.8) | 14.9 | 39,000 | 54,000 |

Python and SQLite gain from [the compressed tier](../../../docs/design.md#the-compressed-tier), as does minimap2
when it has no scout. Their rows are text and small integers, which compress very well. With 12 MB of
input, `xz -6` did not finish in 200 s in the one early build that was tried.

## A busy machine

Scouts need cores. In one night each on a 32-core VM, bwa took 38 s with its scout and 49 s when a
stricter account had turned that off. The other jobs lost as much, and both nights were equally long.
