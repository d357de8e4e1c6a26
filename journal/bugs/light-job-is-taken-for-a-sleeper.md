# A light job is taken for a sleeper again and again

**Partly fixed.** Found by the tester of the core's fixes. It breaks B5, and came with [resident sleepers](../decisions/resident-sleepers.md).

**How it showed.** A job of 70 MiB on a node of 64 reads the same 20 MiB ten times a second, with under 2% of a core. While another node wanted memory, it lost them every 5 s: 8,150 faults in 18 s. Before that change it had 20.

**Cause.** Its faults woke it, and four quiet epochs later it counted as asleep again. Nothing remembered the wrong guess.

**Fix.** A job that wakes by faults within about an epoch of losing pages must pause four times as long from then on, up to 1,024 epochs.

**A second fix.** A quiet job keeps as many pages as it could have touched in the time that it worked in one of its last two epochs, at 50 ns each. The test's job had 2,015 and 2,484 faults without that.
At first all its time counted. But a job that is blocked in `read` still works for up to 250 µs a second, presumably in its agent, and kept 25 MB for that: `test_a_sleeper_leaves_its_share_to_a_busy_neighbour` took up to 73 s, not 25. So 400 µs a second are not counted.

**What is left.** The node does not know which pages those are, and keeps the youngest. A job that uses older ones, or works for less than that, still loses them up to five times, and then once in 1,024 epochs.

**Cost.** A true sleeper that happens to wake while its pages are going gives way later the next time. One that polls with 1% of a core keeps 8 GB, with epochs of 5 s.

**Tests.** `AJobThatMissesItsPagesAtOnceIsSoonLeftAlone`, `ATrueSleeperGivesWayEachTime` and `AJobKeepsWhatItCouldHaveUsedInItsCpuTime`. `test_a_job_with_little_cpu_time_keeps_the_pages_that_it_uses` may still fail, where its job needs less time.
