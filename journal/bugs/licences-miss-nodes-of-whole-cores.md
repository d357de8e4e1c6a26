# A borrower with a task on each core takes half of its licences

`licences-miss-nodes-of-whole-cores` was found by the tester of clients. It broke L2, and is what [the fix for ranges](licences-miss-nodes.md) has missed. By the code, 0.4.0 has it too.

**How it shows.** On nodes of two cores with two threads each, `sbatch -n4 --hint=nomultithread --mem=2000M` runs on two nodes with 2,000 licences. So it starts when half of its memory is there.
`--ntasks-per-core=1`, `--threads-per-core=1` and `--ntasks-per-socket=1` do the same.

**Cause.** Without `-N`, `fewest_nodes` in `packaging/slurm/submit.lua` puts a task on each thread, and nothing holds the job to that number of nodes.

**Fix.** It counts half of a node's CPUs for a job that spares threads, and one socket for a job that limits its tasks on each.

**Cost.** Such a job can take more licences than it needs, unless it gives its tasks for each node.

**Test.** `test_a_borrower_has_licences_for_each_of_its_nodes`.
