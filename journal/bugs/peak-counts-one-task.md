# Peak counts one task

This was `peak-counts-one-task`.

**Fixed.** Found by the tester of Slurm. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** A job's `peak` is that of one task, if its tasks free their memory before the first of them ends.

Three tasks on one node each hold 120M at the same time, and then do something small. The AdminComment has a peak of about 125M, which is less than the job had resident. A user who sizes the next job by it asks for a third of what it needs.

`peak` should be "the most that its steps used together", here 360M.

**Cause,** from reading the code of 0.4.0: src/admin/accounts.cc:19 adds to a finished task's peak what the others have at that moment.

**Fix.** The node keeps a running sum of the touched pages of each Slurm job, and its peak. The older estimate stays as a floor, since that peak does not outlast a daemon.

**Cost.** One more addition for each page that is first touched.

**Test.** `test_the_peak_has_what_the_tasks_held_together_and_have_freed` had a peak of 96M for two tasks of 90 MiB.
