# Ending handler cannot fork

**Fixed.** Found by the tester of scouts and lines. Runs that showed it: 5 of 5, control 0 of 1.

**How it showed.** With lines, the child that an `ends_on` handler forks to tidy up dies of SIGSEGV.

What happens: a program's entry has `lines = "auto"` and `ends_on = ["SIGTERM"]`. Its handler forks a child that runs `rm`, waits for it and exits. If the signal meets the thread inside a stub, the child crashes, and the file stays.

What should: a handler that only tidies up and ends the process works (docs/options.md). The control has `--lines off`.

**Cause,** from reading the code of 0.4.0: the handler then runs on one of the agent's stacks for stubs, which have MADV_WIPEONFORK (src/agent/lines/lines.cc:126). So the child returns from fork on a stack of zeros.

**Fix.** A fork wipes only the first page. The stacks that other threads had at that moment stay taken in the child, whose stubs pass over them.

**Test.** `test_an_entry_allows_just_the_handlers_that_it_names[has_a_child_tidy_up_on_a_signal]` failed before. The reproducer is `ending-handler-cannot-fork`.
