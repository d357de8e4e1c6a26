# The submit filter breaks jobs that fit

**Fixed, but for the licences under "Related".** Found by the tester of clients. It came with [the fix for whole cores](bug-whole-cores-are-refused.md).

**How it shows.** Two nodes have 1,000 MB and four CPUs each. These jobs borrow nothing, and run in a plain partition or under the filter of 0.4.0.

| Job | In a paged partition |
|---|---|
| `salloc -N1 -n3 --mem-per-cpu=300M` | Each step takes all 900 MB, so steps that talk to each other never meet. |
| `salloc --mem-per-cpu=600M : --mem-per-cpu=450M` | `srun a : b` says that the variables of memory "are mutually exclusive". |
| `srun -n3 --overcommit --mem-per-cpu=600M` | It is refused, since it now needs three nodes. |

**Cause.** For `fits_only_unrounded`, the filter asks for memory by the node and limits the tasks on each, even where cores have one thread. It [cannot reach the variables of `salloc`](bug-steps-of-a-borrower-wait-for-each-other.md).

**Related.** The filter ignores `--overcommit`, as in 0.4.0. So `-N1 -n8 --overcommit --mem-per-cpu=600M`, to which Slurm gives 600 MB, is refused if there are only 2,000 licences.
So is `-n4 --hint=nomultithread --mem=1200M`, which ran on one node under 0.4.0 and now [needs licences for two](bug-licences-miss-nodes-of-whole-cores.md).

**Fix.** A job with one CPU on a node gets `--threads-per-core=1`, so that Slurm counts no memory for the core's other thread. Of the others, only a batch script asks by the node, since the plugin tells its steps their part.

**What failed.** Counting one task on a node under `--overcommit`. Slurm 22.05 does not show that option to the filter.

**Cost.** On cores of two threads, `srun` and `salloc` are [refused](bug-whole-cores-are-refused.md) as in 0.4.0 if three, five or more CPUs fit only unrounded.

**Test.** `test_slurm_jobs_that_fit.py` has the table's rows. `test_tasks_that_share_a_cpu_borrow_nothing` is expected to fail.
