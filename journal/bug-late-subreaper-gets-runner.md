# Late subreaper gets runner

**Open.** Found by the tester of scouts and lines. Runs that showed it: 3 of 3, control 0 of 1.

**How it showed.** A parent that becomes a subreaper after it has forked gets its worker's runners as children.

What happens: with default options, a program forks one worker, calls prctl(PR_SET_CHILD_SUBREAPER) and waits. `wait` returns processes that it never started, killed by SIGKILL, before its worker. So it takes a wrong status for the worker's, and gets stray SIGCHLDs.

What should: a runner is not the job's child and sends it no signal. The control calls prctl before the fork.

**Cause,** from reading the code of 0.4.0: a runner is made an orphan (src/agent/scouts/runner.cc, run_parent). The hook of prctl bars runners by a filter (src/agent/hooks/advice.cc:159), which only later children inherit. may_have_runner (src/agent/scouts/scouts.cc:50) asks only whether the process itself inherits orphans.

**A possible fix,** not yet tried: let the hook tell the node, which ends the runners of the caller's descendants and starts no more for them.

**Test.** `tests/bugs/ahead/late-subreaper-gets-runner.py` is expected to fail.
