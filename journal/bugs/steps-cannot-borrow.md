# Steps cannot borrow

Found by reading the manual and journal of 0.4.0 against its promises.

**KE67, open.** Inside a Slurm job, `srun --mem` above a node's size is refused. Expected to fail: `test_a_step_asks_for_all_the_memory_of_its_job`.

Steps pass no submit filter, and SPANK has no call that changes `srun`'s options. A `cli_filter` could, but each site would have to install one. None was built.

**Fixed.** `srun --borrow` inside a batch job was ignored. The plugin now puts it into [the step's mark](environment-escapes-borrow.md), and each of the step's tasks on a node gets an equal part, within the job's limit.
`test_a_step_borrows_less_than_its_job` reads the limit from the report. It used to read a variable, which stays the job's.
