# `--mem-per-cpu` is refused where Slurm rounds the CPUs up

`whole-cores-are-refused` was found by the tester of clients. It broke L1. By the code, 0.4.0 has it too.

**How it shows.** Nodes have 1,500 MB and two threads a core, under `CR_Core_Memory`. `sbatch --mem-per-cpu=700M` fits, and `2G` borrows, but `1G` gets "Requested node configuration is not available".
So does `--exclusive --mem-per-cpu=500M`.

**Cause.** `asked_memory` in `packaging/slurm/submit.lua` counts the CPUs that were asked for, and finds that the job fits. Slurm counts those that it gives: a whole core, or the whole node.

**Fix.** With `--exclusive` it counts the node's CPUs. It cannot see a core's threads. So a job that fits only if its odd number of CPUs is not rounded up asks for the same memory by the node, which is right on either kind of core.

**Left.** That [broke `salloc`](bug-filter-breaks-jobs-that-fit.md), so only scripts ask by the node. `srun -N1 -n3 --mem-per-cpu=450M` is still refused, and `test_a_job_without_a_script_runs_on_an_odd_number_of_threads` expects that.

**Test.** `test_a_job_of_one_task_is_taken_whatever_its_memory`.
