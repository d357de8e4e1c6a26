# At a limit, the wrong thing ended

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| At the user's limit of descriptors, workers died in silence and the job went on | The node refused the agent's connection or its fork gate, and did not end the job | A connection can always bring two descriptors. Connections get a sixteenth more than the limit, so the node hears whose they are, and ends that job. | `test_no_worker_dies_in_silence_at_the_daemons_limit` |
| A job with more processes than its `ulimit -n` was ended, and its keeper spun for ever | The keeper held a descriptor for each, and took one that never came for a living process | It holds the socket in which all are parked, and single ones only in half of its table | `test_a_job_may_have_more_processes_than_descriptors` |
| A small job was ended because another had filled the disk | The job whose write failed was ended | The largest job of the user who has most is ended, and the write is tried again | `test_a_full_disk_ends_the_job_that_has_most_of_it` |
| A job with a small lock was ended because another was stopped | Any uncharged page counted as proof of crowding, and the stopped job had taken the whole allowance | Only stuck pages count, and the job that has most of them goes | `test_a_debugged_job_gets_no_other_ended_for_a_small_lock` |

Each test fails on 0.2.0, the first at one of its seven limits.

**Cost.** After one job has been ended for the disk, other writes are retried for 15 s before the next job is. If other programs have filled the disk,
a large job that needed no more of it can be ended for a small one.

**KW13.** If even the extra sixteenth was in use, as by connections that say nothing, a new process exited with 125 and its job went on, even to status 0.
It now asks the node to end its job, every 50 ms until it is heard. `test_a_stage_whose_connection_is_refused_ends_its_job` failed before.

The limits in `jobs.md` were wrong too: a process takes 7 descriptors, which allows a user 4,680 and not 8,192.

**KE56, fixed.** If other programs filled the disk, a large job that needed no more of it was ended for a small one. Each job now notes the room that jobs had when it came. If they hold under half of that when the disk is full, its size does not count. If none is to blame, the job with most unwritten pages goes. Blaming every job that had some ended the large one for its last batch, in 2 runs of 6.
Sparing every idle job would let one that has filled the disk end all later ones. A quota does not show in the free space, so there the largest still goes, and a take-over notes the room anew. The test is `test_a_full_disk_ends_no_job_that_needs_no_more_of_it`.
