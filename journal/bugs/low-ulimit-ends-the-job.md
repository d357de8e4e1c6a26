# A small program under a low `ulimit -d` or `ulimit -v` ends its job

`low-ulimit-ends-the-job` was found by the second tester of the heap's fixes. It breaks J2, since that end is not a listed one.

**How it shows.** `(ulimit -d 10000; /bin/true)` ends the whole job with "a process cannot be paged", and so does `ulimit -v 12500`. Both run on 0.4.0.
There, `-d 9000` or `-v 11000` gave that one process status 125, and its script went on.

**Cause.** `attach_program` (`src/agent/process.cc`) maps a writable `Process` in every program, even one that is never attached, and gave up if that failed.
It has grown, as has the agent's static data, by 0.5 MB, and giving up [now ends the job](unattached-stage-ends-alone.md).

**Fix.** Such a program runs unpaged, with a warning, like the others that the agent cannot serve from their start. It has less than 8 MB to grow by, unless it raises its limit.
Mapping the staging area only on attaching was not built: it would move the failure to a time when the program cannot go back.

**Cost.** That program's memory is outside the job's limit.

**What is left.** The agent still takes its part of both limits, about 1 MB more than in 0.4.0. A program that has room for `Process` but not for attaching still ends its job when it must attach. That end is now listed.

**Tests.** `test_a_small_program_runs_under_a_low_limit_of_data` and `test_a_program_without_room_for_the_agent_says_that_it_is_not_paged` in `test_late_locks_and_low_limits.py`.
