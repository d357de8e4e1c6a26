# A stage that cannot be attached exits alone, and its job has status 0

`unattached-stage-ends-alone` was found by the tester of jobs and connectors.

**How it shows.** `pagelend run -- bash -c 'ulimit -u 6; sort --parallel=1 big.txt | wc -l'` prints 0 and exits with 0. A plain run prints 1000000.
Standard error says "this process cannot be paged". The promise is that a job computes what it would without pagelend, or is ended with 125.

**Cause.** `sort` is attached in the middle of its work, when it passes 3 MiB. If no thread can be started then, `Session::attach` calls `give_up`
(`src/agent/process.cc`), which ends that process with 125 and tells neither the node nor the keeper. The next stage sees an ordinary end of its input.
[The fix for forked workers](process-limit.md) does not reach a new program.

**Fix.** Every `give_up`, and both refusals in `carry_out_batch`, has the node end the job first. The process then waits up to 5 s to be killed with the others.

**Cost.** A job that went on without such a process is now ended with 125. The program was correct, so that end is still a limit.

**Test.** `test_a_stage_that_grows_under_a_limit_of_tasks_is_right_or_ends_its_job` in `test_late_attaching.py`. With a limit of 100 it passes.
