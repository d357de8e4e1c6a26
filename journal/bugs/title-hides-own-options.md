# A program's title hid its own options

The tester of scouts and lines found `title-hides-own-options`.

**How it showed.** A program that set its title lost its `PAGELEND_LINES=off`, and its code was changed.

**Cause.** The node read `/proc/PID/environ` long after the start.

**Fix.** The agent copies the short `PAGELEND_` entries at the start, and puts them into unused room of the shared block. For an agent of 0.4.0 the node still goes by `/proc`.

**Cost.** None.

**Test.** `test_a_program_keeps_its_own_option_under_its_title`.
