# Small processes get borrower killed

**Open.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A borrower whose memory is in many small processes is killed by the kernel, far within what it asked for.

`sbatch --mem=600M` on a node of 250M starts 250 processes, 20 a second, that each hold 1 MiB. None of them is paged. The job borrows nothing, and at 250M the kernel kills the cgroup's largest processes, such as `pagelend run`. Where it may kill `slurmstepd` too, Slurm goes on showing the job as running. The same memory in processes of 5 MiB is paged, and the job ends well.

Use beyond the node should be slowed and not killed.

**Cause,** from reading the code of 0.4.0: a process is attached only beyond 3 MiB (src/agent/hooks/grant.cc:21), however many there are. Until then the node can evict nothing of it.

**A possible fix,** not yet tried: let new processes attach at once when their allocation is nearly full, or name this limit in docs/slurm.md. CONTROL=1 runs 50 processes of 5 MiB.

**Test.** `tests/bugs/slurm/small-processes-get-borrower-killed.py` is expected to fail.
