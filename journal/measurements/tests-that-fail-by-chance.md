# Finding the tests that fail by chance

**Result.** Eight tests failed now and then before 0.6.0. Three showed a fault of the product, and five a wrong premise of their own. Looking at margins found some sooner than repeating the suite did.

A whole run of the system tests under a load of 90 on 32 cores took half an hour, and met about one such failure. So repeating it finds few.
pytest's `pytest_assertion_pass` hook gives both sides of each comparison that passes. The 65 tests that came within 22% of a bound were then repeated five or six times, and ranked by their distance from it in standard deviations.
That hook is very slow for tests that compare megabytes, and it misses a test that fails in the sampling run.

| Test | How often | Cause | Change |
|---|---|---|---|
| A lost shard at full load | 3 of 48 | [A shard that stops inside a call keeps its lane](../bugs/stopped-shard-keeps-its-lane.md) | Two tests at chosen places. One is expected to fail. |
| Unmounting after a read | Once | [The node closes the file late](../bugs/closed-index-cannot-be-removed.md#unmounting) | The product waits. |
| Rounds with volumes | Not seen; 1% to 3% by their margins | [Two frames for a page](../bugs/volume-page-takes-two-frames.md) | The product takes one. |
| Serving threads while the loop stands still | 38 of 41 | Within four hours of a machine's start, an age rounds down, and the test's wait ended at once. | It waits for a younger age. |
| Compressed pages | 5 of 10 | Its fork costs 10,000 fetches, and the bound was 12,500. | Without the fork the bound is 5,000. With it, it is looser: 15,000. Local faults need only pass 20,000, not 25,000. |
| Growth as a Slurm step starts | Once | By reading, the test stopped the daemon just when that holds the cgroup's lock. | It takes the lock first. |
| A take-over without threads | 2 of 30, then 0 of 48 | The last worker was still attaching, and tried again when its user's descriptors were all taken. | The job waits for each worker. Such a job would still be ended. |
| The loop's reads as a job ends | 9 of 16 | It bounded them by the 1,000 processes, but the job's faults take 840 to 1,020 reads with 1 process or 3,000. | It has 3,000 processes, and that bound. |

`test_gives_up_where_every_guess_is_wrong` is the nearest that is left. Its scouts fetch 17% to 19% of the misses, and its bound is 20%.
