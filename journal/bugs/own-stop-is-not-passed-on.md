# A command that stopped itself left its shell waiting

`own-stop-is-not-passed-on` was found by the tester of jobs and connectors. **Fixed.**

**How it showed.** In `pagelend run -- sh -c 'kill -STOP $$'` the command stopped and `pagelend run` did not. So its parent heard of no stop, and a shell gave no prompt.
After `suspend` in `pagelend run -- bash`, the stopped shell also kept the terminal. The reverse failed too: Ctrl-Z stopped `pagelend run` although the command ignored it.

**Cause.** `pagelend run` stopped for its own signals, and not for what became of the command. Only a command with a group and a terminal of its own was watched, and never for SIGSTOP.

**Fix.** The relay tells `pagelend run` of a stop that has lasted 0.15 s, and continues it when the command goes on or ends. So does the keeper when it ends the job.
A signal of the terminal stops `pagelend run` at once only if the command neither catches nor ignores it. See `src/launch/stops.cc`.

| Option that lost | Why |
|---|---|
| The relay sends SIGSTOP | That discards a SIGCONT which `pagelend run` has yet to pass on, and the job would stay stopped. |
| `pagelend run` raises SIGSTOP | It cannot be blocked, so the command could go on between the last look and the stop. |
| No delay | Every ending stops the job first, and a shell would report that. |

**A stop that came too late.** Random stops and continues showed an older race, in 4 of 960 tries. A SIGCONT to the group just after its SIGTSTP discards the relay's copy of that. The relay took the stop for one to `pagelend run` alone, and passed it on after the SIGCONT. It now sees the SIGCONT pending, and repeats that too.
The same came of a SIGCONT to every process, which discards the keeper's copy, if the command had a group of its own. The tester of these fixes found that, and [four more](notice-of-a-stop-kills-the-job.md).

**Cost.** The parent hears 0.15 s late, and of SIGTSTP whatever the signal was. In an orphaned group, which no shell watches, it hears nothing.

**Tests.** `test_own_stops.py`.
