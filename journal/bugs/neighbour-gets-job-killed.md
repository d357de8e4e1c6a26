# The kernel killed a paged job when another program in its cgroup grew

**A job in whose cgroup the kernel kills now has status 125.** Before, `stage | cat >tmp && mv tmp result` gave 0. The keeper reads the cgroup's count of kills when the command exits, and at the kernel's notice, at which it ends the job.
The count names no victim, so a neighbour's death ends the job too. `test_a_job_fails_if_the_kernel_kills_a_stage_for_memory` holds the status.

**Nor does a shell commit.** The keeper's notice alone loses that race. But the kernel counts a kill before it sends the signal, so whoever has seen the death can also see the count.
The node therefore reads it whenever a program of the job starts, which asks the node anyway, and whenever `waitpid`, `wait3` or `wait4` gives a child that died of SIGKILL. If it has risen, the call never returns.
The first holds `mv`, also inside a stage, and the second a shell's own `: >result`. The count at the job's start is kept for the next daemon.
`test_nor_does_its_script_commit` stops the keeper, and committed in all 8 cases without this. It costs the node one small file for each program.

**Still open, with status 125:** a program that is already running and commits by itself at the end of its input, as in `stage | python3 commit.py`, races with the keeper.
So does a script without the agent, under kernel swap, unless its cgroup is its own under v2.

**A stage in another cgroup.** The kernel counts a kill in its victim's cgroup, so one in a cgroup of the stage's own left status 0. The node now notes the cgroup in which each program starts, and watches that count too: at the same moments, twice a second, and before the report.
A cgroup's count goes when it is removed, so the job then fails if the whole machine's count has risen since the last look. A job that is in over 256 cgroups at once is ended. `test_nor_if_the_stage_has_moved_to_a_cgroup_of_its_own` had status 0 in its four cases of a kill.
Summing the counts of all lower cgroups lost: a job in the root or in a slice would end for any stranger's kill, and a stage that moves sideways would be missed. Under v2, a cgroup without the memory controller has no count, so the nearest one above it is read. That has no test.

**Still status 0,** by reading: a process that is moved and runs no further program, one that a program without the agent starts in a new cgroup, and one that moves to the root cgroup. The node hears of none of them.

| To prevent every commit | Outcome |
|---|---|
| `memory.oom.group`, under v2 | Set where the cgroup is the job's own, under kernel swap. Anywhere else it would kill a user's terminal or a whole slice. |
| `oom_kill_disable`, under v1 | System calls come back short instead, with status 0: see below. |
| `oom_score_adj` of -1000 for the job | Not built. Its neighbours would die for it, and without any the kernel fails calls as above. |
| A decoy that the kernel kills first | Not built. The kernel picks its next victim as soon as the decoy has exited. A tracer could hold that exit for 2 s, but a shortage of the whole machine would then end every job first, however small. |
| Keep the dead stage's pipes open | Not built. Only a process that shares its table of descriptors could, without also hiding an ordinary `close`. That is one more process for each program, and every normal exit would wait for it. |
| Ask the node whenever a pipe's `read` gives 0 | Not built. Every pipeline would wait for an absent daemon at its end, and raw reads would pass. |

**A wrong guess.** The first tests filled shared memory. That outlasts its process for a moment, and in 1 run of 20 the kernel then killed `pagelend run` too. They also stopped only the keeper, which its companions soon continued.

Found by the review of 0.2.0.

**This is fixed under cgroup v2, and under v1 for Slurm's jobs and the cgroups that a site names.**

## How it showed

A job had filled its cgroup of 256 MiB, and something wrote 64 MiB to `/dev/shm` or started a static program. The kernel killed the job.

A tester of the clients showed that no other program is needed. One process read a mapped index of 320 MiB, and then filled 64 MiB of its main stack or of shared
memory. It was killed in 22 of 24 paged runs, and in no plain one, where the kernel drops the index's pages.

## Cause

The node looks at the cgroup every 50 ms, and only then evicts. Nothing held the newcomer back meanwhile.

## Fix

Under v2 the node keeps `memory.high` 3% and 8 MiB below the hard limit, where the kernel slows down whatever allocates. It lets go if the jobs
give nothing for 5 s, so that a program that only just fits is not slowed for ever. `Brake` does this.

| Under v1 | Result |
|---|---|
| Look every 2 ms | Built and removed. All three kinds of newcomer still had the job killed, in four runs of four on a busy machine, two of them at a high priority. |
| `oom_kill_disable` | Tried by hand, once with each of four newcomers. Nothing was killed, and none ran rightly: a write to tmpfs failed, small programs got ENOMEM as they loaded, a static one had not finished after 25 s, and a `read` of `/dev/zero` came back short, with status 0. Only a fault in user mode waits. A kill is better than that. |
| Stop the newcomer, by a signal, the freezer or `ptrace` | Not built. Its parent sees the first, Slurm owns the second, and the third takes over programs that are no jobs. |
| A larger margin | Not built. Memory grows faster than a disk takes it, so a margin covers only its own size, and every job would pay for it. |
| Have `mmap` of shared memory wait for room | Not built. It would cover neither the stack nor another program. |
| Leave mapped files to the kernel | A job that runs without pagelend would then run with it, but no index would be paged at a site with v1. |

What works under v1 is `Lift`: the kernel's limit stays above the owner's by what the jobs could evict, and the node goes on steering to the owner's. The kernel then kills only where the rest does not fit by itself.
It raises an administrator's limit, so it touches only the cgroups of a job that [the plugin vouches for](environment-escapes-borrow.md), and those in `lift_cgroups`. [`ChangedCgroups`](brake-stays-on-after-a-restart.md) puts the limit back.
Jobs that give nothing for 5 s while the cgroup is over the owner's limit are ended.

## Tests

`test_a_program_waits_until_the_job_has_made_room` in `tests/kernel/test_cgroups.py`. For v1, `test_a_job_gives_way_to_a_program_that_comes_later`,
`test_a_job_gives_way_to_its_own_shared_memory` and `test_lifted_limits.py`.

## Cost

Under v2, jobs keep that much less of their allocation.

Under v1, a cgroup can be over its owner's limit while the jobs make room, and the kernel's file cache can stay in the lifted part. A program that sizes itself by the limit, as Java does, sees the higher one.

**KE1, partly fixed.** Under cgroup v1, the kernel killed a paged job whose stack, shared memory or neighbour grew quickly (22 of 24). It still can in a cgroup that is neither a Slurm job's nor named in `lift_cgroups`.
`test_a_job_gives_way_in_a_cgroup_that_the_node_may_not_lift` is expected to fail for that.
