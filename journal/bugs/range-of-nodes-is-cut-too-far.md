# A borrower got too few nodes of its range

`range-of-nodes-is-cut-too-far` was found by the tester of the fixes to launching. It came with the [fix for ranges](licences-miss-nodes.md), and is not in 0.4.0.

**How it showed.** On nodes with two cores of two threads, a borrower with `-N1-2 -n4` and `--hint=nomultithread` or `--ntasks-per-core=1` was refused: "Requested node configuration is not available".
And `-N1-2 -n3 --mem-per-cpu=1000M` ran three tasks on one node, with the grant and the licences of two.

**Cause.** `submit.lua` lowered `max_nodes` to `fewest_nodes`, which lets a task have any thread. `asked_memory` had by then spread the tasks over the whole range.

**Fix.** The range keeps the nodes over which the memory was spread, and those that the tasks need if each CPU takes two threads. With a count of GPUs for the job or a task, or of tasks for a socket, it keeps a node for each task.

**Cost.** Such a job may get, and take licences for, more nodes than it needs. The filter sees no cores, so with more than two threads on each a job may have to raise its least number of nodes.

**Tests.** The last two of `test_slurm_shapes.py`. GPUs were not tried.
