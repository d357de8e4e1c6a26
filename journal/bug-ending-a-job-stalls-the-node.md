# Ending a job of many processes holds up other jobs' faults (open)

`ending-a-job-stalls-the-node` was found by the tester of the fixes to launching. It is not in 0.4.0.

**How it shows.** While the node ended a job with 1,000 sleeping processes, another job's longest fault took 86 to 165 ms in four runs. With 0.4.0 it took 15 to 23 ms. Both ran at the same time on a busy machine.

**Cause, from the code.** `Job::fail` calls `halt_job` on the node's loop. Its 2 ms bound only the waiting, and not the reading of `/proc` for each process and thread.

**No fix was tried.** `halt_job` could move to the blocking pool. But the node must then hold back whatever kills one of the job's processes or fails its faults until that has finished, or a stage could again [commit half a result](ending-a-job.md).

**Test.** `test_other_jobs_go_on_while_one_of_many_processes_is_ended` in `test_interrupted_endings.py`. A busy machine can give its symptom too.
