# Jobs that swapped took more than their shares

Found by the review of 0.2.0.

## How it showed

A job with the agent that held a quarter of its node lost nearly every page to a static program. And by reading, each task of an
allocation got all of it as its `memory.high`, so that together they ran into its hard limit.

## Cause

The swap service divided the whole node among its own jobs, and the daemon charged that as memory that nobody could ask back. Each
`pagelend run` worked out its allocation alone, and once.

## Fix

The daemon answers each charge with what its own jobs may keep, and the service divides the rest. The service also reads the limits
above each job every second, and divides each among the jobs below it. A job gets its least part.

The first fix still cost the small job 6 MiB. The kernel lets a job pass `memory.high` while its pages are being written, and the node evicted to make up
for that. Now it evicts nothing while a job swaps and every tenant is well within its share, unless a charge has waited for a second. The answer also counts
the node's own buffers, so the job that swaps gives way for those.

## Tests

In `tests/kernel/test_swap_cgroups.py`: `test_a_job_with_the_agent_keeps_its_share_beside_one_that_swaps` and
`test_the_tasks_of_a_step_divide_a_limit_that_is_set_later`.

## Cost

Beside a job with the agent, jobs that swap also leave room for it to grow and for its evictions: about a tenth of a small node. A fault may wait for up to a second while they give way.
