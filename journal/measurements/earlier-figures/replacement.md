# Misses under the replacement policy

These figures are of builds before release 0.2.0.

## On running nodes

One thread on a 64 MB node with eight idle lenders, under the test conditions. Pages read ahead count
as misses, and so do the first reads of a sealed index, about 7,500. Commit b0ca39c, on an 8-core AMD
EPYC VM with Linux 7.3: one run without scouts, and three with them, whose sightings show hits too.

| Job | Without run-ahead | With it |
|---|---|---|
| bwa mem | 111,000 | 97,000 to 98,000 |
| kraken2 | 455,000 | 457,000 to 462,000 |
| MEGAHIT | 140,000 | 142,000 to 156,000 |

## On traces

```sh
bench/sim/record_traces.sh GENOMES traces
build/pagelend-sim replace traces/*.pages P3.lis P6.lis OLTP.lis
```

Release 0.1.0, in thousands of misses, first uses apart. pagelend has 8,192 frames, of which it keeps 144 free. The
yardsticks have the other 8,048 (`--pages 8048`). A job's faults are all that the policy sees; a
volume shows it the hits too.

| Trace | FIFO | Exact LRU | pagelend, faults only | pagelend, with hits |
|---|---|---|---|---|
| bwa mem | 313 | 89 | 93 | 91 |
| kraken2 | 441 | 430 | 439 | 432 |
| minimap2 | 149 | 137 | 115 | 112 |
| MEGAHIT | 200 | 133 | 154 | 136 |
| SPAdes | 35 | 32 | 34 | 31 |
| P3 | 161 | 156 | 143 | 133 |
| P6 | 351 | 275 | 244 | 208 |
| OLTP | 224 | 191 | 208 | 171 |

The command's last policy, `few-copies`, has lenders that cannot keep a copy of every resident page. Commit 23f02c5 then
misses between 4% less and 9% more on these traces, and pushes a tenth of kraken2's and minimap2's victims again, where it
would otherwise push over four fifths.

P3, P6 and OLTP were released with Nimrod Megiddo and Dharmendra S. Modha, "ARC: A Self-Tuning, Low
Overhead Replacement Cache", FAST 2003. They are not in this repository.
