# A job that a paged job had submitted was killed when that one ended

**How it showed.** A tester of the connectors ran a workflow under `pagelend run`, on a site without the plugin. It called `sbatch`, and the new job started on the same node.
When the first job ended with 0, the second died with 137 and no message.

**Cause.** `sbatch` hands on the environment, with the job's token, so the second job's processes joined the first. Slurm killed the first job's keeper, and the node then ended all that was left of it.

**Fix.** A process that Slurm has started tells the node its Slurm job. If that is not the token's, it is treated like any program with a stale environment: it says so, and empties the variable.
Kernel swap took that empty variable for a job with the agent, and so refused a `pagelend run` in such a script. It no longer does.

| Option that lost | Why |
|---|---|
| Accept only the keeper's descendants | A container's processes, and a step of the same Slurm job, need not be. |
| Compare `SLURM_JOB_ID` in every process | `salloc` inside a job would take its shell out of the limit. |

**Tests.** `test_a_job_that_a_paged_job_submits_is_no_part_of_it` fails without the fix. Its first form did not, since the tests' Slurm has the plugin, which takes the token away on every partition.
`test_a_script_that_has_inherited_a_stale_token_can_swap` is the second part's.

**Cost.** None. The first message of an agent may now have a text, which an older daemon ignores.

**Another queue.** A tester of real programs had a small server start a task with a job's environment. The job finished while the task was too small to be attached, and the task then exited with 125 as it grew.
Nothing of it had been paged, so it now goes on unpaged. `test_a_small_task_with_a_jobs_environment_grows_after_that_job` failed before.

**What is left.** Such a task that grows earlier is part of the job. If the submitted job's first program is static, the programs that it starts still join.

**KP77, open.** A task that another queue starts with a job's environment joins that job, and dies with it. The token is in the environment. Expected to fail: `test_a_task_with_a_jobs_environment_outlives_that_job`.
