# The submit filter breaks jobs that fit

**Fixed, but for the licences of `--hint=nomultithread`.** Found by the tester of clients. It came with [the fix for whole cores](whole-cores-are-refused.md).

**How it shows.** Two nodes have 1,000 MB and four CPUs each. These jobs borrow nothing, and run in a plain partition or under the filter of 0.4.0.

| Job | In a paged partition |
|---|---|
| `salloc -N1 -n3 --mem-per-cpu=300M` | Each step takes all 900 MB, so steps that talk to each other never meet. |
| `salloc --mem-per-cpu=600M : --mem-per-cpu=450M` | `srun a : b` says that the variables of memory "are mutually exclusive". |
| `srun -n3 --overcommit --mem-per-cpu=600M` | It is refused, since it now needs three nodes. |

**Cause.** For `fits_only_unrounded`, the filter asks for memory by the node and limits the tasks on each, even where cores have one thread. It [cannot reach the variables of `salloc`](steps-of-a-borrower-wait-for-each-other.md).

**Related.** The filter ignored `--overcommit`, as in 0.4.0. So `-N1 -n8 --overcommit --mem-per-cpu=600M`, to which Slurm gives 600 MB, was refused if there were only 2,000 licences.
So still is `-n4 --hint=nomultithread --mem=1200M`, which ran on one node under 0.4.0 and now [needs licences for two](licences-miss-nodes-of-whole-cores.md).

**Fix.** A job with one CPU on a node gets `--threads-per-core=1`, so that Slurm counts no memory for the core's other thread. The others ask by the node, and the plugin tells their steps their part.
Slurm does not show `--overcommit` to the filter, but such a job asks for as many CPUs as nodes, and for more tasks. It then counts as one task on each node.

**Left.** The filter cannot see whether cores have two threads, so it takes too many licences for `--hint=nomultithread` where they have one. `--overcommit` with `--ntasks-per-node` still counts each task.

**Test.** `test_slurm_jobs_that_fit.py` has the table's rows. `test_a_hint_about_threads_costs_no_licences_where_cores_have_one` is expected to fail.
