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
