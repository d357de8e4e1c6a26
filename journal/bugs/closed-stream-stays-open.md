# A stream that the command had closed stayed open

Found by the tester of programs: `closed-stream-stays-open`. A command that closed its output and waited for the answer of `sort` hung.

**Cause.** `pagelend run` and the keeper kept every inherited descriptor until the command had exited.

**Fix.** They let go once the relay has started. A file with a record lock stays open, since such a lock is not inherited and closing would release it.

**Left.** Standard error stays open, for the reason of an ending. So does any stream that is the same pipe. `test_the_other_end_sees_the_command_close_its_standard_error` is expected to fail.
Letting go once the command has would lose that reason for every script that starts with `exec 2>log`.

**Tests.** `test_the_other_end_sees_the_command_close_a_stream` and `test_a_record_lock_from_before_the_exec_lasts_as_long_as_the_command`.
