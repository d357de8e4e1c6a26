# `kill -- -$$` failed in a paged batch script

First found by the review of 0.2.0.

Slurm makes a task the leader of a process group, and under the plugin that task is `pagelend run`. The script stayed in its group, so
there was none with the script's number.

Where `SLURM_TASK_PID` names `pagelend run`, the command now gets that variable for itself, and a group of its own if `pagelend run` led one. The relay
passes on what is sent to the old group. This needed [the fix for signals that arrived twice](signal-arrives-twice.md).

`test_a_paged_script_leads_its_process_group` shows it.

A tester of imports found two regressions of this fix, and `test_pager_signals.py` shows both.

| How it showed | Cause | Fix |
|---|---|---|
| With `proctrack/pgid`, a suspension missed the command. | SIGSTOP went to the old group, and a stopped relay passes nothing on. | The keeper sees the relay stop, and stops the command's group. If that is still stopped 0.1 s after the relay has gone on, the keeper continues it. |
| Ctrl-Z hung `srun --pty`. | The kernel ignores it in an orphaned group, and the new group has a parent in the session. | The relay continues the command if its own group is orphaned. The command gets a SIGCONT that a plain run would not. |

A second tester found two more.

| How it showed | Fix |
|---|---|
| With `proctrack/pgid`, children outlived the job, since Slurm killed only the old group. | While the command's group has members, a stand-in stays in the old one, and a watcher kills them when that dies. |
| Ctrl-Z still hung `srun --pty` if only a child of the command stopped. | A task with a terminal gets no group of its own, as in 0.2.0. So `kill -- -$$` still fails there, and `test_slurms_task_leads_its_group_on_a_terminal_too` is expected to fail. |

The kernel would ignore Ctrl-Z for the new group too if the relay were in it, since the keeper has another session. That was not built: the relay must stay in the old group, to pass on what Slurm sends there.
A shell with job control makes a group of its own, so `srun --pty bash` is not affected.

**KE68, open.** Under `srun --pty`, `kill -- -$$` fails. A group of its own would hang on Ctrl-Z. Expected to fail: `test_slurms_task_leads_its_group_on_a_terminal_too`.
