# A round of pools can lack its evidence

The tester of the agent's fixes found it. `tests/promises/run faults --rounds pool --faults 8 --seed 71` failed with "no rounds of reads in a shared forked heap". CI's `hidden-pool` needs the same evidence.

**Cause.** A worker asked whether it shared pages only after a round of reads. Paged workers share just what was resident at the fork, and one round can evict all of that: none of 117 rounds counted.

**Fix.** Before each round it reads a cell of a shared page. That counts if the page is still shared afterwards, and is not the kernel's page of zeros. The same seed then counts 8, and CI's `hidden-pool` counted 21 to 36 in nine runs.

At first it only asked before the round too. That was weaker, since nothing showed that a read had met a shared page.
