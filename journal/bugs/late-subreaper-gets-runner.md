# Late subreaper gets runner

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** A parent that becomes a subreaper after it has forked gets its worker's runners as children.

What happens: with default options, a program forks one worker, calls prctl(PR_SET_CHILD_SUBREAPER) and waits. `wait` returns processes that it never started, killed by SIGKILL, before its worker. So it takes a wrong status for the worker's, and gets stray SIGCHLDs.

What should: a runner is not the job's child and sends it no signal. The control calls prctl before the fork.

**Cause,** from reading the code of 0.4.0: a runner is made an orphan (src/agent/scouts/runner.cc, run_parent). The hook of prctl bars runners by a filter (src/agent/hooks/advice.cc:159), which only later children inherit. may_have_runner (src/agent/scouts/scouts.cc:50) asks only whether the process itself inherits orphans.

**Fix.** If the caller has children, the hook leaves a note with the node before the `prctl`. A job with that note gets no more scouts, also under the next daemon. Runners that exist have their parent already.

**Cost.** The whole job loses its scouts, and not only the caller's descendants.
`test_a_late_subreaper_leaves_the_rest_of_its_job_their_runners` is expected to fail for that.

**What is left,** by reading: a runner whose start was under way at that moment, and a job that has used up its 24 notes.

**Test.** The case `late-reaper-of` of `test_a_process_that_it_could_disturb_gets_none` failed before. The reproducer is `late-subreaper-gets-runner`.
