# On a terminal, `pagelend run` aborted after a job that had swapped

Found by a tester of the operator's tools. Release 0.2.0 has it too.

The command finished rightly, and then `pagelend run` ended with 134 and left the report empty. The summary for a terminal read the count of lines,
which a report of kernel swap lacks. No test of swap had a terminal.

A missing count now means none. `test_a_terminal_gets_the_summary` in `tests/kernel` fails without the fix. It costs nothing.
