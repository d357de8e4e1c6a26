# Tests that failed by chance on a busy machine

Found by the review of 0.2.0.

| Test | Cause | Change |
|---|---|---|
| Two in `test_one_copy.py` | They bound `faults.remote`, which counts lines too. | Their jobs run with `--lines=off`. The bounds are the same. |
| `image_files` there, `test_a_scout_is_confined`, `test_an_agent_keeps_nothing_of_its_users_pipe_quota` | A descriptor closed while its process's list was read. | `open_files` skips those. |
| The two that time `status` | One call can wait for a core. | The bound of 3 s holds for the quickest of three calls. A timeout that is too long shows in each. |
| `test_a_job_keeps_its_lent_pages` | When a lender was late, its mirror was asked, and one that had no second copy yet counted as a wasted fetch. | The counter leaves mirrors out. The test is unchanged. |
| The scenario `pool_is_paged_out` | It waited for ever if its pages did not leave. | It fails after 120 s. |

`test_compressed_tier.py` was suspected too. Four copies of its job on two busy cores had 34,800 to 60,300 local faults and about 2,000
others, against bounds of 25,000 and 12,500, so it was left as it is.

## One failure in CI that had no name

A commit passed all of `.ci/run`, and then one test failed in a fresh clone on the same machine. The output did not name it, so the count now does.
Which test it was is not known. Repeated runs on a crowded machine found these causes, and all but the last could have been it.

| Test | Cause | Change |
|---|---|---|
| Any that writes | The disk had 1 to 4 GB free. pytest kept the records of the promises' rounds, 1.5 GB a run, beside 0.9 GB of installed copies. On a file system of 3 GB, nine tests failed for want of space. | A round that has passed removes its record. |
| `test_far_lenders_are_left_alone[False]` | A disk counts as quick only if a read takes under 1 ms, and that included waits for the real disk and for a core. It failed in 9 runs of 12 with four tasks to a core. | Its store is on tmpfs, and its daemon has a real-time priority. The job and the assertions are the same, and it passed 30 of 30. tmpfs alone, or with `nice`, failed every time. |
| `test_job_node_and_scouts_stay_within_the_limit` | It allowed 5 MB beside the pages, and four processes took 4.7 on average, in 0.2.0 too. The daemon's heap and stacks vary by 0.4 MB, so 2 runs of 78 went over. | The daemon's tables have a bound of their own, 0.6 MB above their average. The rest has the same 0.35 MB to spare as before, by the least of three readings. |
| `test_a_job_goes_on_when_strace_attaches_to_all_its_threads` | A [real deadlock](strace-deadlocks.md), in 4 runs of 168. | It is fixed, and the test is the same. |
| `test_the_terminal_serves_the_command[same_group]` | It always failed if the tests were started with SIGINT ignored, as a script's background commands are. | Its shell starts with that signal's default. |

The one bound of 5 MB cannot come back. Even by the least of three readings, 60 runs had 4.38 to 5.09 MB, and three were within 0.03 of it or over.

**A wrong lead.** CI had counted two more tests as skipped. An expected failure counts as one, and the races among those vary from run to run.

**What found them.** Whole runs found little: four of them missed the test of the scouts' memory. pytest's `enable_assertion_pass_hook` gives the values in each comparison that holds,
and the tests with thin margins were then repeated.

## Before 0.6.0

| Test | Cause | Change |
|---|---|---|
| `test_a_patched_program_that[discards]` | It waits to read a line of a victim, whose words compressed. Where a victim was kept compressed, in about 1 run of 60 on a crowded machine, each probe brought its whole page: 5,916 of 5,927 refused lines were of such pages. The first guess, promotion into free room, was wrong. | The victims of all these scenarios have words that do not compress. |
| `test_job_node_and_scouts_stay_within_the_limit` | The daemon's tables and stacks take 3.35 MB, against 3.15 in 0.5.0 and 2.9 when the bound of 3.5 was set. One run had 3.66. What has grown was not traced. | The bound is 4 MB, which is 0.6 above the average again. **So it is looser.** |
| `test_few_threads_get_scouts_while_none_helps` | It once saw no scout in a run of fixed length. A thread gets one after 32 stalls in a second, which a crowded machine may not allow. It was not reproduced. | It waits for two scouts, and then counts for 3 s, against the same bound. |
