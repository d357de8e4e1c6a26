# Steps cannot borrow

Found by reading the manual and journal of 0.4.0 against its promises.

**KE67, open.** Inside a Slurm job, `srun --mem` above a node's size is refused, and `srun --borrow` is ignored. Steps pass no submit filter. Expected to fail: `test_a_step_asks_for_all_the_memory_of_its_job`.
