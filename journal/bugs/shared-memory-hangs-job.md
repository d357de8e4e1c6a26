# Workers that shared memory hung their job

Found by a tester of clients.

**How it showed.** Under `srun --mem=400M`, eight workers read one shared table of 60 MiB, and waited for a page for ever. So did five jobs in one cgroup that mapped the same file in `/dev/shm`.

| Cause | Fix | Test |
|---|---|---|
| Each process is charged for the shared pages, which cannot be evicted. That was bounded by three eighths of each job's limit at its start. Several jobs, or a cap that had fallen, left nothing to page in. | An allocation does not count the charges beyond three eighths of its cap that its measured use shows to be imaginary, nor any that would leave less than a sixteenth to page in. | `test_jobs_that_share_memory_leave_each_other_room_in_their_cgroup`, `test_a_step_goes_on_though_the_sum_of_its_processes_is_beyond_its_limit` |
| A step was judged by the sum of its processes' sizes, so its cap fell to a sixteenth. Slurm does that only without cgroups, and refuses to start with both. | A step has no cap of its own if a cgroup's limit is as low. A nested `pagelend run` is counted once. | `test_a_step_in_a_cgroup_is_not_judged_by_that_sum` |
| Nothing ended a wait for a cap that had fallen below what could not be evicted, such as locked pages. | After 5 s each member may have 1 MiB of evictable pages beyond the cap, until there is room again. | `AJobGetsOnWhenItsCapHasFallenBelowWhatItCannotEvict` |

All four fail without the fixes. The node's own memory already had such a last resort, in `ResidentSet::unblock`.

**Cost.** Without a cgroup, a step whose sum is beyond its limit runs in a sixteenth of that, and so slowly. Nothing tells the node whether Slurm would kill it.

**What failed.** The first fix stopped charging at three eighths of an allocation. A tester found that the kernel then killed jobs that each filled shared memory of their own, in 5 of 14 runs and
in none before. Growth beyond that bound was seen only every 50 ms, and each fall of the cap released charges for memory that was still there. With the present fix none of 14 runs lost a job, beside 6 of 14 with the first. `UnpagedMemoryCountsInFullUnlessItIsImaginaryOrLeavesNothingToPageIn` has the rule.

**Rejected.** More than 1 MiB for a blocked member. A daemon that was only paused would take a cgroup over its limit.
