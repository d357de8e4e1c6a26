# A borrower's steps waited for each other

Found by the tester of Slurm: `steps-of-a-borrower-wait-for-each-other`. Two steps that talk to each other hung.

**Cause.** The filter makes `--mem-per-cpu` into memory for each node, and each step then takes all of that.

**Fix.** The filter marks such a script, and the plugin gives it `SLURM_MEM_PER_CPU` again, as the node's memory divided by the CPUs that the job has got.

**What lost.** Keeping the request for each CPU. The filter cannot know their number: with whole cores or nodes Slurm gives more, and the job would fit nowhere.

**Under `salloc`, fixed later.** The filter cannot reach its variables. So the plugin marks its command if `salloc`'s own words have `--mem-per-cpu`, and each `srun` there divides the memory before it reads its variables.
That also mended a heterogeneous allocation with one borrowing component, whose `srun` said that the variables "are mutually exclusive".

**Left.** An `srun --jobid` from outside the job has neither mark, and takes a node's memory unless it names `--mem-per-cpu`.

**Tests.** `test_the_steps_of_a_borrower_get_their_cpus_part_of_its_memory`, `test_a_borrowers_step_under_salloc_takes_what_it_would_in_a_plain_job` and `test_a_heterogeneous_allocation_that_borrows_starts_a_step`.
