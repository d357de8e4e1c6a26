# The large night

**Result.** The main benchmark is a queue of seven jobs on indexes of 1.4 GiB. Those are built in minutes, from copies of real sequence with the bases renamed.

## The problem

The night's jobs have one thread and nodes of 64 MB. A real job has 8 threads or more and an index of
gigabytes, and there b0467c2 takes 30 to 60 times as long as RAM. A benchmark of that had to meet
three limits at once: its data builds from Debian's packages in minutes, its jobs take 3 to 10 s in
RAM, and b0467c2 finishes it in about 12 minutes.

## The data

Debian's examples hold 105 Mbp of distinct sequence, and an index of 1.4 GiB needs 860 Mbp.

| Option | Verdict |
|---|---|
| A kraken2 table padded with random cells | It is quick, but easier than a real one: b0467c2 took 73 s on it, against 122 s. It does nothing for the aligners. |
| Random or heavily mutated sequence | Not built. It has no repeats, and those make an aligner's hot pages. |
| Copies with the four bases renamed | Chosen. Each copy keeps every repeat and matches no other. It takes 7 s. |

`bwa index` uses one core, and by our estimate needs a quarter of an hour for 860 Mbp. Sorting the
suffixes ourselves on all cores took 64 s. On 20 Mbp, the `.bwt`, `.sa` and `.pac` files were identical
to bwa's. The kraken2 table takes 125 s, and is 1.46 GB. minimap2 peaks at 1,524 MiB, and bwa at 1,501.
On an empty machine of 32 cores, all inputs and plain runs took 155 s.

## The amounts

Single jobs on b0467c2, on a busy machine, with one run each:

| Job | In RAM, s | Paged, s |
|---|---|---|
| kraken2, 200,000 pairs, warm | 3.4 | 135 |
| kraken2 mapped, 30,000 pairs, cold | 1.1 | 33 |
| Four of those on a node, 20,000 pairs in all, cold | 0.6 | 57 |
| bwa, 20,000 pairs, warm | 3.5 | 101 |
| minimap2, 150,000 pairs, warm | 7.0 | 108 |
| 5 million random writes | 2.0 | 104 |
| MEGAHIT, which needs 305 MiB, in an allocation of 256 MiB | 9.0 | 337 |

The first queue was scaled from the warm times, and that was a wrong guess. On a quiet machine, only
MEGAHIT (321 s) and kraken2 (400,000 pairs, 414 s) had finished after 870 s. Four mapped jobs of 100,000
pairs each, which had started cold, had not. The machine used five cores on average, so it was mostly
waiting for disks. A cold bwa, watched alone, fell to 540 faults a second, all from its disk,
and took 189 s for 20,000 pairs.

So the queue has one entry of each kind, and departs from the plan in two ways.

- The four jobs on one node have 2 threads each, and take about 1 s in RAM. They miss 59 pages a pair,
  where one job misses 22, so at 3 s each they would fill the night. They follow the single mapped job.
- The assembler fits its node. MEGAHIT needed only 830 MiB for an input that took 12 s in RAM. In a
  small allocation it thrashed, with 6.9 million local faults and 758 s of scouts' CPU. That is worth
  fixing, but there was no room for it. `large-job megahit --memory 256M` has it.

On b0467c2, a job that loads a table does not warm the cluster for one that maps it: lenders ended up
with the table twice. So a warm-up uses the kind of job that is measured.
