# The relay's signals about a stop could kill the job, or leave it stopped

**Fixed.** Found by the tester of the fixes for Slurm. The first three came with [the fix for a command's own stop](own-stop-is-not-passed-on.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| In 6 of 720 runs of random stops of the command alone, `pagelend run` stayed stopped after that had exited. | It read an old notice during a later, short stop, which the relay did not take back. | It asks the relay before it stops for a notice. |
| Under `ulimit -i 0`, Ctrl-Z and `fg` killed the job with signal 64. | With the user's queue full, the relay's notice arrived without its sender, so `pagelend run` passed it on. | The notice is queued or not sent. |
| In 1 of 180 runs of random SIGTSTP and SIGCONT to `pagelend run`, the job stayed stopped. | The relay sent its own SIGCONT after one that it had passed on. The user's next one merged with that, and was lost. | It sends none then. |
| `pagelend run` stayed stopped after its command had ended. | It stops at once for a SIGTSTP that the command neither catches nor ignores. The command blocked that, or was continued alone within 0.15 s. | The relay continues it at the command's end. |

**Cost.** With a full queue, `pagelend run` does not hear that its command has stopped itself. In the last case it stays stopped while the command runs.

**Tests.** In `test_own_stops.py`: `test_an_old_notice_does_not_stop_pagelend_run_for_good`, `test_a_job_goes_on_whose_user_can_queue_no_signal`, `test_the_relay_does_not_repeat_a_sigcont_that_it_has_passed_on` and `test_pagelend_run_ends_with_a_command_that_has_put_off_the_stop`.
