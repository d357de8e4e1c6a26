# 812 daemons on real machines

`bench/run fleet work HOSTS... --daemons 29 --workers 2 --restarts 0.6 0.9`, once, for ten minutes. The target was about 100 machines, and
**only 28 could be had**. They were AMD EPYC VMs of 2 cores with Linux 7.3. Their network had an MTU of 1500 and round trips of 1 to 3 ms, and was tunnelled on their own
cores, so this is a test of right answers and not of speed.

Each machine ran 29 daemons of 64 MB. Two of them worked through a seeded queue of kraken2, loaded and mapped, bwa and minimap2, with two threads and sealed
indexes. Every output was compared with that of a plain run.

| When | What happened |
|---|---|
| At five times | A machine lost power for 15 s. |
| After 3 minutes | A rack of three machines, with 87 daemons, was cut off and lost power for 45 s. |
| After 4.5 minutes | 11 machines were cut off from the other 17 for 30 s. |
| From 6 to 9 minutes | Each daemon was restarted in turn, half by SIGTERM and half by SIGKILL. Three missed their turn, since their machine had no power. |

| Result | |
|---|---|
| Jobs with the right answer | 1,194 |
| Jobs with a wrong answer, or that failed or hung | 0 |
| Jobs lost, each with its own machine | 16 |
| Jobs whose daemon was replaced under them, all right | 56 |
| Pages and lines from lenders; from disk | 53.1 million; 311,000 |
| Wait for a page: median, p99, p99.9, longest | 1.8, 14.6, 28 and 213 ms |
| Longest wait before a disk read began | **118 ms**, against the promise of 50. We did not find out how much of it was the daemon's wait for a core. |
| A job's time: median, longest | 17 s, 178 s |
