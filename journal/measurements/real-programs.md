# Real programs on 0.6.0

**Result.** Wide jobs and assemblies were timed for the first time. Four assemblers take under three times their time in RAM. Most other programs take ten times or more, and at a fast site they gain nothing by lending.
No job got a wrong byte. [The figures](../../docs/figures/speed.md#real-programs) have the multiples, and this page has what lies behind them.

## The runs

Those in the tables are single runs at c6312141, within 37 minutes on one machine. That is why narrow jobs ran side by side, and why caps were short.

| Part | Seconds | Cores idle | The host took, s |
|---|---|---|---|
| Tools, assemblies and wide jobs of one thread, five at a time | 640 | 45% | 456 |
| Jobs that fit and both gates, on 10, 14 and 8 cores | 290 | 66% | 36 |
| Wide jobs, one at a time | 876 | 85% | 8 |

Seconds, and thousands of pages from lenders and from disk:

| | Test conditions | Fast site | `--lend off` |
|---|---|---|---|
| diamond | 24; 310; 0 | 34; 119; 366 | 32; 0; 500 |
| samtools sort | 11; 386; 0 | 14; 425; 33 | 16; 0; 435 |
| numpy | 35; 783; 0 | 35; 902; 59 | 39; 0; 931 |
| bowtie2 | 75; 1,606; 0 | Over 70 | Over 70 |
| kallisto | Over 200 | 53; 2,949; 33 | |
| jellyfish | Over 100 | Over 100 | |
| STAR | 9.3; 31; 0 | 8.6; 2; 3 | 8.6; 0; 5 |
| R | 53; 435; 0 | 52; 54; 554 | 49; 0; 608 |
| wtdbg2 | Over 150 | Over 90 | Over 90 |
| mmseqs | Over 100 | Over 70 | Over 60 |
| hisat2 | 90; 1,399; 0 | Over 70 | Over 70 |
| Java | 155; 739; 0 | Over 100 | |
| SPAdes | 157; 226; 0 | | |
| Velvet | 234; 933; 0 | 188; 20; 926 | |
| ABySS | 15; 14; 0 | 12; 13; 0 | 12; 0; 11 |
| miniasm | 45; 187; 0 | 37; 176; 40 | 28; 0; 62 |
| Flye | Over 380 | | |

For the twelve tools the first column is `bench/run tools`, and the others are `bench/run wide`.

## What they show

- **The machine is mostly idle under wide jobs.** diamond gets 14,000 pages a second, where a synthetic job of 64 threads gets several times that. Why was not traced.
- **A fast site often does not use its lenders.** R, Velvet and diamond took most pages from the disk, and miniasm was slower with lending than without, with three times the pages.
- **Running side by side cost more than the idle cores suggested.** The tools seemed slower than [in 0.4.0](earlier-figures/speed-before-0.6.0.md): diamond 5.0 for 3.2, numpy 13 for 7.3, R 9.4 for 6.1, hisat2 34 for 23, bowtie2 21 for 18, but samtools 8.1 for 9.4.
  Later, with only MEGAHIT beside it and 1 s taken by the host, numpy took 20.2 s under 0.5.0 and 19.9 s at a335b61c, which is 8.1 times its time in RAM. So that one has not become slower. The others were not repeated, and should be, alone.

## Jobs that met their cap

Some were run again at a fast site with a cap of 1,000 s, on a machine with a load of 90 to 120.

| Wide job | Result |
|---|---|
| Java | Right, after 118 s |
| jellyfish | Right, after 470 s. In its first minute it made 750,000 faults on pages that were patches alone, and 56,000 on lent ones. |
| mmseqs | Not finished. It does not hang: in another run of 420 s its progress bars kept moving, through 3.2 million dirty evictions of its table of k-mers. |

mmseqs, wtdbg2 and Flye have still never been seen to finish these jobs paged, nor have bowtie2 and hisat2 with 32 threads.

## A false alarm

MEGAHIT failed its check in both of its paged runs, while three plain runs had agreed. Two more plain runs, on a crowded machine, differed from each other in one contig of 291.
It is a circle of 294 bases, and the threads' timing decides where it is cut open. A paged run differed in that same way alone. The first two outputs had not been kept. The check now compares a circle's overlapping pieces, and a change to any one base of a circle still failed it.
With that check, MEGAHIT was right at a335b61c, after 19.9 s against 14.5 in RAM.

## Jobs that fit

| The twelve programs, slower by | Median | MEGAHIT | SPAdes | g++ | Perl |
|---|---|---|---|---|---|
| c6312141, on ten cores beside the gates | 7.2% | 36% | 31% | 22% | -5% |
| a335b61c, alone, with nothing taken by the host | 10.2% | 30% | 25% | 17% | 26% |
| 412f7c99, with the quicker search, alone on another machine of that kind | 2.8% | 19% | 29% | 15% | -1% |

Registering for `membarrier` before the agent's thread starts gained nothing by itself for `as` or a bare Python: 6.0 and 43 ms before, and 6.4 and 41 after. [The search of the code](jobs-that-fit.md) was the larger cause.
