# A borrower's steps waited for each other

Found by the tester of Slurm: `steps-of-a-borrower-wait-for-each-other`. Two steps that talk to each other hung.

**Cause.** The filter makes `--mem-per-cpu` into memory for each node, and each step then takes all of that.

**Fix.** The filter marks such a script, and the plugin gives it `SLURM_MEM_PER_CPU` again, as the node's memory divided by the CPUs that the job has got.

**What lost.** Keeping the request for each CPU. The filter cannot know their number: with whole cores or nodes Slurm gives more, and the job would fit nowhere.

**Left.** The filter cannot reach the variables of `salloc`, so its steps still take turns unless they name `--mem-per-cpu`.

**Test.** `test_the_steps_of_a_borrower_get_their_cpus_part_of_its_memory`.
