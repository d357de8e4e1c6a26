# A command that stops itself leaves its shell waiting (open)

`own-stop-is-not-passed-on` was found by the tester of jobs and connectors.

**How it shows.** In `pagelend run -- sh -c 'kill -STOP $$'` the command stops and `pagelend run` does not. So its parent hears of no stop, and a shell gives no prompt.
After `suspend` in `pagelend run -- bash`, the stopped shell also keeps the terminal, so that neither Ctrl-Z nor Ctrl-C helps.
The reverse fails too: Ctrl-Z stops `pagelend run` although the command ignores it, and the shell goes on beside the running job (`Supervisor::on_signal`).

**Cause.** `TerminalLoan::follow_command` (`src/launch/terminal.cc`) passes a stop on only if the command has a group of its own, and never SIGSTOP.

**Test.** `test_the_parent_hears_that_the_command_has_stopped_itself` in `test_own_stops.py`. The same command passes outside a job.
