# A benchmark of twelve tools

**Result.** A benchmark of twelve tools has a half for tuning and a half that is held out. So no mechanism can be tuned to the nights alone.

## The problem

The nights have three real programs, and all three are listed for lines. Programs that nobody had tuned on took 14 times their time in RAM, and
no benchmark of the project showed it. A mechanism could have been tuned until the nights were quick and nothing else was.

## Choices

| Question | Choice | Why |
|---|---|---|
| Which half? | Fixed before any tool had run under pagelend. | Work on written heaps had already begun on jellyfish, samtools and numpy, so those had to be in the tuning half. The held-out half therefore has no sorter, and its only counter is Java's. |
| One size of node, or one for each tool? | One for each, of about 60% of its plain peak | Several tables grow in powers of two, so inputs cannot be fitted to one node. Sizes came from plain runs alone. |
| Warm or cold? | Cold, with sealed indexes | Half of the tools have no index, and a user's time includes the loading. |
| A run that meets the cap? | It counts as the cap, and the mean is marked. | Leaving it out would reward a slower build. |

## What failed

- Debian 12 has no hifiasm, so the assembler is wtdbg2. With 8 threads one plain run in three gave other contigs, so it has one thread.
  With `-x ont` it took 150 s of CPU on 90 Mbp of reads, and 24 s on 16. With its defaults it takes 13 s on 20, on a crowded machine, and needs only 86 MiB.
  So it has by far the smallest node.
- One thread was not enough, and the first timed run stopped there. Of 58 plain runs one clipped reads in other places, and so had another layout of the same length.
  Its k-mer counts and overlaps were the same. `MALLOC_PERTURB_` changed nothing in 11 runs of 12, so it looks like a race. (Its author blames the choice of nodes, and so did
  the first fix, which still compared the clips.) Counts and overlaps are now compared, and the layout is checked against the reads, which lie in the paged heap until the end.
  A wrong byte in the graph alone could pass, if it left the contigs' length within 5%. Accepting any of several plain digests would still have raised false alarms.
- Sorting jellyfish's dump took 50 to 80 s. Its order is the same in every run, so it is not sorted.
- `ru_maxrss` can carry the peak of the process that started a program. So inputs are made in other processes, and answers are digested by a pipeline.

numpy, R and Java run scripts that were written for this benchmark. They stand for those runtimes' use of memory, and for no published analysis.
