# Scouts were off by default in 0.3.0, and are on again

**Result.** Scouts are on by default, after 1,034 jobs under 2,875 faults gave no wrong answer, hang or ended job.

## Why they were off

A scout reads where the program never does, and the node acts on what it names. Testers found seven ways in which that harmed a job or its node, and the
last three came within minutes of the fixes for the first four.

| Way | State |
|---|---|
| [A hang and an abort of the daemon](../bugs/scouts-take-node-down.md), and [a job's last tasks](../bugs/scouts-take-tasks.md) | Fixed |
| [Guesses fill memory without access](../bugs/guesses-fill-hidden-memory.md), until the job is ended | Fixed, found again where the program opens one page at a time, and fixed again |
| Guesses unfold [a pool's tables](../bugs/pool-uses-up-tables.md), until the job is ended | Found after that fix, and fixed |
| A scout [waits for a library's file](../bugs/scout-waits-for-library.md), and the job with it | Fixed |

None gave a wrong byte, but scouts had also set off [the zeros of 0.2.0](../bugs/zeros-from-the-staging-area.md). The search had not run dry, so in 0.3.0 a job had to ask for them.

## What that cost

It was the largest of all. In [the prototype](run-ahead.md), one thread of kraken2 took 86 s without scouts and 6.5 s with them, and bwa 70 s and 13 s.

## Why they are on

With all four options on, 1,034 jobs under 2,875 faults gave no wrong answer, hang or ended job. One known way was left: guesses into a mapping that
a raw call has hidden. [That is now bounded](../bugs/guesses-fill-hidden-memory.md#a-mapping-that-a-raw-call-hides). Every system test runs with scouts, where eight files did.
