# Small processes get borrower killed

Such a job [no longer has status 0](neighbour-gets-job-killed.md).

This is `small-processes-get-borrower-killed`.

**Fixed, but for children that start no program.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A borrower whose memory is in many small processes is killed by the kernel, far within what it asked for.

`sbatch --mem=600M` on a node of 250M starts 250 processes, 20 a second, that each hold 1 MiB. None of them is paged. The job borrows nothing, and at 250M the kernel kills the cgroup's largest processes, such as `pagelend run`. Where it may kill `slurmstepd` too, Slurm goes on showing the job as running. The same memory in processes of 5 MiB is paged, and the job ends well.

Use beyond the node should be slowed and not killed.

**Cause,** from reading the code of 0.4.0: a process is attached only beyond 3 MiB (src/agent/hooks/grant.cc:21), however many there are. Until then the node can evict nothing of it.

**Fix.** Each new program already asks the node whether its job is still there. The answer now tells it to attach at once if over a quarter of one of the job's allocations is taken by what is not charged, and that leaves it less than the node has.
The case above then finished all 250 processes, and borrowed 89 MB.

**Cost.** In such an allocation, as beside a large file in `/dev/shm`, every program starts as it does with a large `ulimit -s`: with the agent's thread.

**Open.** A child that a small process forks, and that starts no program, asks nobody. It would have to do so inside `malloc`, and then wait for a daemon that is away. That would still miss a child that only writes to what it has inherited.

**Test.** `test_many_small_processes_may_pass_their_cgroups_limit`. Its case `exec` was killed before, and `fork` is expected to fail.
