# Peak counts one task

**Open.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job's `peak` is that of one task, if its tasks free their memory before the first of them ends.

Three tasks on one node each hold 120M at the same time, and then do something small. The AdminComment has a peak of about 125M, which is less than the job had resident. A user who sizes the next job by it asks for a third of what it needs.

`peak` should be "the most that its steps used together", here 360M.

**Cause,** from reading the code of 0.4.0: src/admin/accounts.cc:19 adds to a finished task's peak what the others have at that moment.

**A possible fix,** not yet tried: keep a running sum of touched pages for each Slurm job, and its peak, as Allowance does for borrowed pages. CONTROL=1 lets the tasks end one by one, each with its memory in use.

**Test.** `tests/bugs/slurm/peak-counts-one-task.py` is expected to fail.
