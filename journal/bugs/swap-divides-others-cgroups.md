# A job that swapped took its cgroup away from Slurm or systemd

Found by the review of 0.2.0.

## How it showed

All under cgroup v2.

- `scancel` and the time limit did nothing to such a job, and Slurm drained the node.
- A unit with `KillMode=process`, such as ssh or cron, could not be restarted while a job from it ran.
- Each `systemctl daemon-reload` gave the job another whole share.

## Cause

A cgroup with processes cannot limit its children, so the swap service moved all of the starter's cgroup into children. Slurm lists a
task's cgroup and not those below it. systemd cannot start a process in a cgroup whose children have controllers, and takes those
controllers away on a reload, which empties their accounts.

## Fix

| Option | Why not, or why |
|---|---|
| Always a cgroup of pagelend's, elsewhere | Any user could leave their limits, and Slurm's sight. |
| Always the starter's cgroup | A login's shell, or ssh itself, would swap and be slowed with the job. |
| Only a cgroup that has nothing else in it | No job could be started from a shell. |
| **The starter's if it confines the job, and else one beside it** | Chosen. |

`Placement` decides. A cgroup directly below a slice or the root, without limits or BPF filters, confines nothing, so the job moves to a
new one beside it. That has the memory controller enabled for a child, so the slice cannot lose the controller. In any other cgroup no process
moves, and the service sets its `memory.high` for a while.

The relay moves with the command. It then misses a signal to the unit's processes exactly when the command does, and passes it on.

## Tests

`tests/kernel/test_swap_cgroups.py`. Its Slurm is a model that reads `cgroup.procs`. Slurm 22.05 itself was run once by hand in the guest.

## Cost

- A job is refused in a confining cgroup that has other users' processes, such as a login with limits of its own or Slurm's `extern` step.
- In the starter's cgroup, the user's other processes swap too and count towards the share. Jobs there have common figures.
- A job that has moved gets a unit's signals in its command alone, misses `systemctl freeze`, and has its own copy of `TasksMax`.
