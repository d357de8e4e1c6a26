# A job that was submitted under `salloc` could start no step

**Fixed.** Found by the tester of the fixes for Slurm.

**How it showed.** On nodes of 1,000 MB, `salloc -n3 --mem-per-cpu=300M` ran `sbatch --mem-per-cpu=100M`. That job's `srun` said that Slurm's variables for memory "are mutually exclusive". In a plain partition it ran.

**Cause.** The filter asks by the node for a borrower, and [for an odd number of threads](whole-cores-are-refused.md). So `salloc` sets `SLURM_MEM_PER_NODE`, which the new job inherited.

**Fix.** Under `salloc --mem-per-cpu`, the plugin takes that variable from `sbatch` and `salloc`.

**Test.** `test_a_job_that_is_submitted_from_an_allocation_starts_a_step`.
