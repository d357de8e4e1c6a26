# The kernel killed a paged job when another program in its cgroup grew

Found by the review of 0.2.0.

**This is fixed under cgroup v2, and open under v1.**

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

## Tests

`test_a_program_waits_until_the_job_has_made_room` in `tests/kernel/test_cgroups.py`. For v1, `test_a_job_gives_way_to_a_program_that_comes_later`
and `test_a_job_gives_way_to_its_own_shared_memory` are expected to fail.

## Cost

Under v2, jobs keep that much less of their allocation. If the daemon is killed and none follows it, the cgroup keeps the lower `memory.high`.

**KE1, open.** Under cgroup v1, the kernel kills a paged job whose stack, shared memory or neighbour grows quickly (22 of 24). v1 has no brake. Polling and `oom_kill_disable` failed. Expected to fail: `test_a_job_gives_way_to_a_program_that_comes_later`, `test_a_job_gives_way_to_its_own_shared_memory`.
