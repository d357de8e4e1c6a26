# A stop of `pagelend run` can overtake a continue of its command

**Open.** Found by the tester of the fixes for Slurm, and traced by the last tester of the launcher. 0.4.0 has it too.

**How it shows.** Something sends SIGTSTP to `pagelend run` alone, and within 20 ms SIGCONT to the command alone. Both stay stopped, where a plain command would run. Nothing is lost: `fg`, or SIGCONT to the job's group, lets it finish.

Of 20 jobs each, after a SIGTSTP to `pagelend run`, so many stayed stopped:

| SIGCONT goes to | 0.4.0 | Now |
|---|---|---|
| The command, at once or after 10 ms | 20 | 20 |
| The command, after 100 ms | 20, `pagelend run` alone | 0 |
| The group, after 10 ms | 20 | 0 |
| `pagelend run`, at once or after 10 ms | 0 | 0 |

In 600 runs of random stops and continues to mixed targets, 0.4.0 left 64 jobs stopped, and this version 11.

**Cause.** The relay waits 20 ms for its own copy of a signal, to tell one to the group from one to `pagelend run` alone. Only then does it pass the stop on. A SIGCONT to a command that is still running leaves no trace that the relay could see.

In 2 of those 11, `pagelend run` alone stayed stopped, even after the command's end. Its SIGTSTP had come just as it was being continued. The likely cause is that `stop_with` has that signal unblocked for a moment then, so that the relay never hears of it. That was not traced, and has no test.

**No fix was built.** Without the wait, a signal that Slurm or systemd sends to each process in turn would reach the command twice.

**Test.** `test_a_sigcont_to_the_command_undoes_a_stop_just_sent_to_pagelend_run` in `test_own_stops.py`.
