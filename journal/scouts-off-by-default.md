# Scouts are off by default

## Why

A scout reads where the program never does, and the node acts on what it names. Testers found seven ways in which that harmed a job or its node, and the
last three came within minutes of the fixes for the first four.

| Way | State |
|---|---|
| [A hang and an abort of the daemon](bug-scouts-take-node-down.md), and [a job's last tasks](bug-scouts-take-tasks.md) | Fixed |
| [Guesses fill memory without access](bug-guesses-fill-hidden-memory.md), until the job is ended | Fixed, found again where the program opens one page at a time, and fixed again |
| Guesses unfold [a pool's tables](bug-pool-uses-up-tables.md), until the job is ended | Found after that fix, and fixed |
| A scout [waits for a library's file](bug-scout-waits-for-library.md), and the job with it | Fixed |

None gave a wrong byte, but scouts had also set off [the zeros of 0.2.0](bug-zeros-from-the-staging-area.md). The search had not run dry, so a job now has to ask for them.
`test_a_job_that_does_not_ask_gets_no_scout` shows it. They can become the default again once a fresh search finds no other way.

## Cost

It is the largest of all. In [the prototype](run-ahead.md), one thread of kraken2 took 86 s without scouts and 6.5 s with them, and bwa 70 s and 13 s.
[The figures](../docs/figures/speed.md) have the defaults together. A job that was started under 0.2.0 loses its scouts at the upgrade.
