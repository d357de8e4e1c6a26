# What the new defaults gain

Release 0.3.0 made 46 jobs an hour in the large night, and the aim for its defaults was 100. All runs are of `bench/run night --large` on 32 quiet cores, in fresh machines of one kind. The rows were not alternated.

| Options | Jobs an hour | kraken2, s | bwa | minimap2 | `random-writes` | Longest wait, ms |
|---|---|---|---|---|---|---|
| None (0.3.0) | 45.8, 45.3, 45.6 | 286 | 49 | 136 | 136 | 28 to 32 |
| Scouts, and lines for every program (8b7009ad) | 145, once | 25 | 35 | 138 | 23 | 43 |
| **Scouts, and lines for [three listed programs](../decisions/listed-programs.md)** (6def07d8) | 129, 135, 135 | 25 | 36 | 154 | 100 | 351 to 358 |

- With images and imports as well, 0.3.0 had made 127 to 140. So they add nothing to this night, and stay off.
- The list costs `random-writes` four times its time. The night hardly shows it, since minimap2 ends last either way, and it gains nothing from lines or scouts. Its searches depend on each other, and it waited about four million times.
  Any further gain in this night must come from minimap2.
- The night of small jobs went from 724 to 1,047 jobs an hour in the median, alternated. Most of that is kraken2, which fell from over 120 s to 6 or 7.
- The wait of 350 ms came in each of three runs, and not with lines for every program. `bench/run large-job random-writes` alone shows it: 395 ms in one run on a busy machine, with 78 disk reads and 2.5 GB written. So it is probably a wait for memory and not for a page. It was not traced further.
- [Global LRU](../decisions/global-lru.md) costs a shortage nothing. `bench/run shortage --owners 5 --jobs 10` made 1,707, 1,926 and 1,725 jobs an hour, alternated with 1,726, 1,665 and 1,708 for 0.3.0 with lines and scouts.
