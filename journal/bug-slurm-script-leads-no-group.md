# `kill -- -$$` failed in a paged batch script

Slurm makes a task the leader of a process group, and under the plugin that task is `pagelend run`. The script stayed in its group, so
there was none with the script's number.

Where `SLURM_TASK_PID` names `pagelend run`, the command now gets that variable for itself, and a group of its own if `pagelend run` led one. The relay
passes on what is sent to the old group. This needed [the fix for signals that arrived twice](bug-signal-arrives-twice.md).

`test_a_paged_script_leads_its_process_group` shows it. SIGSTOP cannot be passed on, so with `proctrack/pgid`, which signals only that group,
a suspension does not stop a command that ignores SIGTSTP.
