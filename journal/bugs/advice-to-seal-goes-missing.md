# On a crowded machine, a job was not told that a seal would help

**How it showed.** `test_notes` failed by chance, in 11 runs of 150 on crowded cores. We first suspected that the report was sent before the file had been closed.

**Cause.** The advice needs an eighth of the file to have come from disk, counted by the job's own loads. When the job is slow, the node's bulk loader has put most pages on lenders before it asks.

**Fix.** A page's first load counts, wherever it comes from. The test then passed 150 times of 150.

**Cost.** A job that finds an unsealed file still on lenders, from the job before, now gets the advice too.
