# A borrower gets too few nodes of its range (open)

`range-of-nodes-is-cut-too-far` was found by the tester of the fixes to launching. It came with the [fix for ranges](bug-licences-miss-nodes.md), and is not in 0.4.0.

**How it shows.** On nodes with two cores of two threads, a borrower with `-N1-2 -n4` and `--hint=nomultithread` or `--ntasks-per-core=1` is refused: "Requested node configuration is not available".
And `-N1-2 -n3 --mem-per-cpu=1000M` runs three tasks on one node, with the grant and the licences of two.

**Cause.** `submit.lua` lowers `max_nodes` to `fewest_nodes`, which lets a task have any thread. `asked_memory` has by then spread the tasks over the whole range.

**Tests.** The last two of `test_slurm_shapes.py`. The first passes for a job that fits.
