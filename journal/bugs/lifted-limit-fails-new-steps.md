# A lifted limit made Slurm skip steps

Found by the tester of launching, before any release had the [lift](neighbour-gets-job-killed.md) that caused it.

## How it showed

Under cgroup v1, a batch job of 400 MiB held 250 MiB of heap, wrote two files, and ran `srun true` again and again. 5 of 125 steps printed
"task 0 launch failed" and did not run. Slurm 22.05 gave those status 0, and the job was COMPLETED. With `lift_cgroups = []`, none of 66 failed.

## Cause

Slurm writes the job's limit anew as each step starts. The file cache had filled the lifted part, and the kernel gives up with EBUSY if
it cannot soon free dirty pages. So it does while a job is still making room. Slurm tries only once.

## Fix

`LiftPause`, in the plugin, puts Slurm's limit back before Slurm writes it, and tries for up to two minutes. It needs no daemon for that.
A lock on one of the cgroup's files keeps the node from lifting the limit until the step's cgroups are set up.

The first attempt wrote the limit in one go. The writers refilled what the kernel freed, and a step waited for over 20 s. Now it comes down by 2 MiB at a time, and all of 142 steps ran.

## Cost

A step's start waits until the lifted part is free, which took that job up to 1.9 s, against 0.6 s without the lift. For a moment afterwards the
job's limit is not lifted, so the kernel may kill a program that grows quickly just then.

## Test

`test_a_step_starts_while_its_job_uses_the_lifted_part`.
