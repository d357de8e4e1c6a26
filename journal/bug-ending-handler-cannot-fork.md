# Ending handler cannot fork

**Open.** Found by the tester of scouts and lines. Runs that showed it: 5 of 5, control 0 of 1.

**How it showed.** With lines, the child that an `ends_on` handler forks to tidy up dies of SIGSEGV.

What happens: a program's entry has `lines = "auto"` and `ends_on = ["SIGTERM"]`. Its handler forks a child that runs `rm`, waits for it and exits. If the signal meets the thread inside a stub, the child crashes, and the file stays.

What should: a handler that only tidies up and ends the process works (docs/options.md). The control has `--lines off`.

**Cause,** from reading the code of 0.4.0: the handler then runs on one of the agent's stacks for stubs, which have MADV_WIPEONFORK (src/agent/lines/lines.cc:126). So the child returns from fork on a stack of zeros.

**A possible fix,** not yet tried: wipe only the page with the stacks' locks and `is_mapped`, and not the stacks.

**Test.** `tests/bugs/ahead/ending-handler-cannot-fork.py` is expected to fail.
