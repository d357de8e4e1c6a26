# Delivering each signal once

**Result.** A *relay* process in the job's group is the command's parent, and passes on only the signals that the command has missed. So each arrives once.

## Problem

`pagelend run` and the command share a process group, and `pagelend run` passed on whatever a process
had sent it. So `kill -USR1 -PGID` ran the command's handler twice, and a second SIGTERM or SIGINT makes
many programs skip their clean-up. The kernel does not say whether a signal was meant for a group.

On a terminal, `pagelend run -- timeout 2 cat` got EIO. Started by a shell, `timeout` leads the foreground
group already, and its `setpgid` changes nothing. In a job it made a background group, and an orphaned one,
because its parent, the keeper, is in another session.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Give the command a group of its own, and pass everything on | SIGKILL and SIGSTOP to the group would miss it, and in `pagelend run -- x \| less` only one side could have the terminal. |
| Let `pagelend run` become the command | Signals would be exact, but nobody would be left to write the report or give status 125. |
| Keep the keeper in the group, as a witness | SIGKILL to the group would take it along with `pagelend run`. |
| Keep the keeper in the session, in another group | The job's group could never be orphaned, so a stopped job would outlive its shell. |
| **A relay in the group, as the command's parent** | Chosen. It blocks every signal, so a pending copy shows that the command had one too. |

The kernel signals a group's newest member first, so the relay has its copy before `pagelend run` asks. Slurm
and systemd go through a cgroup's processes one by one instead. For them the relay waits 20 ms, which delays
every signal that really was for `pagelend run` alone.

The relay overwrites its arguments. Otherwise `pkill -f 'pagelend run'` would look like a signal to the group,
and never arrive.

The relay does not reap the command. It exits, and the keeper inherits the dead process with its status and
its CPU time, so the keeper's protocol did not change.

## Ctrl-Z and `fg` under `timeout`

The terminal test once hung after `fg`. A loop of stops and continues showed why.

| Order after `fg` | Failures |
|---|---|
| Pass SIGCONT on, then lend the terminal and continue again | 1 in under 600 rounds: the reader saw itself in the background, and its SIGTTIN came after the second SIGCONT |
| Lend and continue, then pass SIGCONT on | 6 in under 2,400: the second SIGCONT cancelled the next Ctrl-Z |
| **Lend, then pass on the only SIGCONT** | 1 in under 3,600: a Ctrl-Z typed within milliseconds of `fg` was lost. |

A Ctrl-Z that comes between the lending and the SIGCONT goes to a group that is still stopped, and the kernel discards it with that SIGCONT.
With the relay's `kill` delayed by `strace`, it was lost. bash's own `fg` makes the same two calls, and with the same delay a plain run lost it too.
So this was left.
