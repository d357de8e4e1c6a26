# Swap is not held to borrow

Found by reading the manual and journal of 0.4.0 against its promises.

**KP73, open.** Kernel swap is not held to `--borrow`, and reaches only the log. The kernel does not say whose page it swaps. Expected to fail: `test_a_swapping_job_borrows_no_more_than_it_may`.
