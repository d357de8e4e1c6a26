# `srun` fails in a heterogeneous job that borrows by `--mem-per-cpu` (open)

`srun-fails-in-a-heterogeneous-borrower` was found by the tester of the fixes to launching. If all components borrow, it works in 0.4.0. If only the first does, it fails there too.

**How it shows.** `srun` dies with "SLURM_MEM_PER_CPU, SLURM_MEM_PER_GPU, and SLURM_MEM_PER_NODE are mutually exclusive".

**Cause.** The filter makes a borrower's memory one for each node. `divide_memory_among_cpus` in the plugin then sets `SLURM_MEM_PER_CPU`, but leaves `SLURM_MEM_PER_NODE_HET_GROUP_n` and `..._PACK_GROUP_n`.

**Test.** `test_a_heterogeneous_job_with_memory_for_each_cpu_starts_a_step` in `test_slurm_shapes.py`, which passes if no component borrows.
