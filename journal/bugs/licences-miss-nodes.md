# A range of nodes took one node's licences

Found by the tester of Slurm: `licences-miss-nodes`.

**Cause.** The filter counted the fewest nodes of `-N1-3`, and Slurm gives the most.

**Fix.** It narrows the range to what it has counted, so such a borrower gets fewer nodes. Counting the most would have Slurm refuse a wide range that can run.

**Test.** `test_a_borrower_gets_no_more_tasks_or_nodes_than_were_counted`.
