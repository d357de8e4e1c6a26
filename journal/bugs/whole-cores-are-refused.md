# `--mem-per-cpu` was refused where Slurm rounds the CPUs up

`whole-cores-are-refused` was found by the tester of clients. It broke L1. By the code, 0.4.0 has it too.

**How it shows.** Nodes have 1,500 MB and two threads a core, under `CR_Core_Memory`. `sbatch --mem-per-cpu=700M` fits, and `2G` borrows, but `1G` gets "Requested node configuration is not available".
So does `--exclusive --mem-per-cpu=500M`.

**Cause.** `asked_memory` in `packaging/slurm/submit.lua` counts the CPUs that were asked for, and finds that the job fits. Slurm counts those that it gives: a whole core, or the whole node.

**Fix.** With `--exclusive` it counts the node's CPUs. It cannot see a core's threads. So a job that fits only if its odd number of CPUs is not rounded up asks for the same memory by the node, which is right on either kind of core.

**Without a script.** That [broke `salloc`](filter-breaks-jobs-that-fit.md), so at first only scripts asked by the node. Now [its steps are told their part too](steps-of-a-borrower-wait-for-each-other.md), and the plugin tells the filter so.
A login node with the plugin of 0.4.0 does not, and its requests are refused as before.

**Left.** So is a component of a heterogeneous `srun` or `salloc`. Such an `srun` takes whatever memory comes back as one CPU's, in Slurm 22.05. `test_a_component_runs_on_an_odd_number_of_threads` is expected to fail.

**Tests.** `test_a_job_of_one_task_is_taken_whatever_its_memory` and `test_a_job_without_a_script_runs_on_an_odd_number_of_threads`.
