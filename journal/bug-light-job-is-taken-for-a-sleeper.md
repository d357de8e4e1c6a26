# A light job is taken for a sleeper again and again

**Partly fixed.** Found by the tester of the core's fixes. It breaks B5, and came with [resident sleepers](resident-sleepers.md).

**How it showed.** A job of 70 MiB on a node of 64 reads the same 20 MiB ten times a second, with under 2% of a core. While another node wanted memory, it lost them every 5 s: 8,150 faults in 18 s. Before that change it had 20.

**Cause.** Its faults woke it, and four quiet epochs later it counted as asleep again. Nothing remembered the wrong guess.

**Fix.** A job that wakes by faults within about an epoch of losing pages must pause four times as long from then on, up to 1,024 epochs.

**What is left.** Only a loss shows that the guess was wrong. So such a job still loses its pages five times, and then once in 1,024 epochs.

**Cost.** A true sleeper that happens to wake while its pages are going gives way later the next time.

**Tests.** `AJobThatMissesItsPagesAtOnceIsSoonLeftAlone` and `ATrueSleeperGivesWayEachTime`. `test_a_job_with_little_cpu_time_keeps_the_pages_that_it_uses` is expected to fail.
