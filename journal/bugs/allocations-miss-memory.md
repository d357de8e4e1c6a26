# An allocation's limit was passed by memory that the node did not count

Found by the review of 0.2.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under cgroup v1 the kernel killed a job with a sparse heap. | `memory.stat` has no page tables there, and a job is charged for them only up to three eighths of its limit. | `KernelTables` adds up the processes' `VmPTE`, and follows the cgroup's kernel memory in between. That figure alone would count dentries. | `test_page_tables_count_against_the_cgroup` |
| Slurm's `OverMemoryKill` killed a step of four tasks. | A step without a cgroup had one fixed margin, and each task brings about 10 MB of helpers. | The node adds up the resident sizes of the step's processes, as Slurm does. | `test_a_slurm_step_has_room_for_all_that_slurm_counts` |
| By reading, a limit that was set after a job's start was never kept. | Only cgroups that had a limit were watched. | All above a job are. | `ALimitThatIsSetAfterAJobsStartBindsIt` |

## Cost, and what is left

A node with jobs reads their cgroups' limits four times a second. Reading `/proc` for a step takes up to a twentieth of its main thread.

A step whose helpers alone pass its limit, as 64 tasks in 200 MB do, is still killed by `OverMemoryKill`. A tester of the connectors found that Slurm counts about 17 MB
for each task, so that `sleep` is killed in 10 MB, and eight of them in 100. No fix was built. `test_a_small_task_fits_a_small_allocation` is expected to fail.

If a limit is set below what the job already has, the kernel acts before the node can.

**KE19, open.** Slurm's `OverMemoryKill` kills small tasks, since it counts 17 MB each for pagelend. Try leaving tasks under 50 MB unpaged. Expected to fail: `test_a_small_task_fits_a_small_allocation`.

**KP35, partly fixed.** A cgroup limit that was set after a job's start was not its share, and one that was lifted stayed so: that was decided only at the start. It now follows each change (`AnAdministratorsLimitIsTheJobsShareForAsLongAsItIsSet`).
A limit below what the job already has still gets it killed, since the kernel acts within the write that sets it.
