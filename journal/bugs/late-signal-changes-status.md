# A cancelled script that exited with 9 was recorded as signal 15

Found by the review of 0.2.0.

Slurm signals a job's processes one by one. If the command had exited before the signal reached `pagelend run`, that had unblocked its
signals, so that a user could end its wait for a paused node. It then died of the signal.

It now catches the signals that end a program. It waits up to 2 s more for the report, and then ends as the command did.
`test_the_keeper_awaits_no_report_for_a_pagelend_run_that_has_gone` shows it. That test used to expect death by the signal.
