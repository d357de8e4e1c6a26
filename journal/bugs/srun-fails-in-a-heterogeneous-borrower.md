# `srun` failed in a heterogeneous job that borrows by `--mem-per-cpu`

`srun-fails-in-a-heterogeneous-borrower` was found by the tester of the fixes to launching. If all components borrow, it works in 0.4.0. If only the first does, it fails there too.

**How it showed.** `srun` died with "SLURM_MEM_PER_CPU, SLURM_MEM_PER_GPU, and SLURM_MEM_PER_NODE are mutually exclusive".

**Cause.** The filter makes a borrower's memory one for each node. `divide_memory_among_cpus` in the plugin then set `SLURM_MEM_PER_CPU`, but left `SLURM_MEM_PER_NODE_HET_GROUP_n` and `..._PACK_GROUP_n`.

**Fix.** If a script's first component has asked for memory for each CPU, the plugin makes each component's variables of that kind. That also covers a job in which only a later component borrows.

**What failed.** Removing only the variables without a suffix. `srun a : b` also refuses two components of different kinds.

**Test.** `test_a_heterogeneous_job_with_memory_for_each_cpu_starts_a_step`.
