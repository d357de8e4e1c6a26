# Ending a job of many processes holds up other jobs' faults

`ending-a-job-stalls-the-node` was found by the tester of the fixes to launching. It is not in 0.4.0.

**How it shows.** While the node ended a job with 1,000 sleeping processes, another job's longest fault took 86 to 165 ms in four runs. With 0.4.0 it took 15 to 23 ms. Both ran at the same time on a busy machine.

**Cause, from the code.** `Job::fail` calls `halt_job` on the node's loop. Its 2 ms bound only the waiting, and not the reading of `/proc` for each process and thread.

**Fix.** The loop breaks off after 64 processes. It then stops those that have an agent, serves them no more, and leaves the rest to the user's threads in the blocking pool. Nothing is killed or removed until those have finished.
Smaller jobs are ended as before, since callers of `Job::fail` are safest if the processes are dead when it returns.

**Left, from the code.** The loop still lists the threads of each process that has an agent.

**Test.** `test_the_nodes_loop_does_not_go_through_a_job_of_many_processes` in `test_interrupted_endings.py` counts the loop's reads. It replaces a test that timed another job's faults, which a busy machine could fail.
