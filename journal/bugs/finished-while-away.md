# A command that had exited with 0 got status 125

Found by the review of 0.2.0.

**How it showed.** The command finished while the daemon was away, and none came. `pagelend run` then said that the job had been ended.

**Cause.** The keeper waited for a report, and took the end of its connection for the job's loss.

**Fix.** Before the holder or the next daemon gives a job up, it looks whether the keeper has said `finish`, and answers that with an empty report.

**What lost.** The keeper could simply ignore the connection's end once no process is left. But agents kill their processes when their own links
close, which can come first, and `a; true` would then pass for a success. Only the side that closes knows the order.

**A wrong guess.** We took `finish` for the only message that can be waiting. A small program can run before the daemon has read `set_lines`, which a busy machine showed.

**Tests.** In `test_restarts.py`: `test_a_command_that_finishes_while_the_daemon_is_away_keeps_its_status` and `test_a_command_that_has_finished_need_not_be_taken_over`.

**Cost.** Such a job's report has no counts, and its status comes only after `restart_wait`.

## A crash just before the report

Found by a tester of operations, in 3 of 140 aimed kills. The daemon had read `finish` and not yet answered, so the holder found nothing, and the status was 125.

**Fix.** The keeper says `finish` twice. A daemon answers the first before it reads the second, so either the report is on its way or the holder finds a `finish`.

**What lost.** The holder could ask the keepers again, but `pagelend run` takes that question for leave to start. A record of the `finish` would leave the moment before it is written.

**Test.** `test_a_finished_command_whose_report_was_about_to_be_sent`, which fails without the fix.
