# A small program under a low `ulimit -d` or `ulimit -v` ends its job

`low-ulimit-ends-the-job` was found by the second tester of the heap's fixes. It breaks J2, since that end is not a listed one.

**How it shows.** `(ulimit -d 10000; /bin/true)` ends the whole job with "a process cannot be paged", and so does `ulimit -v 12500`. Both run on 0.4.0.
There, `-d 9000` or `-v 11000` gave that one process status 125, and its script went on.

**Cause.** `attach_program` (`src/agent/process.cc`) maps a writable `Process` in every program, even one that is never attached, and gives up if that fails.
It has grown, as has the agent's static data, by 0.5 MB, and giving up [now ends the job](bug-unattached-stage-ends-alone.md).

**Test.** `test_a_small_program_runs_under_a_low_limit_of_data` in `test_late_locks_and_low_limits.py`.
