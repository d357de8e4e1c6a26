# A holder could stay for ever after its jobs had ended

**How it showed.** `test_a_job_ends_if_no_daemon_comes_in_time` failed in a full run, and then in 2 runs of 64. It came with [the fix for orphans](processes-outlive-job.md).

**Cause.** The holder waits until the memory behind each of its userfaultfds has gone. The daemon had been killed between getting one and enabling it, and the kernel answers every question about such a one with EINVAL.
We first guessed at an event that had been left half delivered.

**Fix.** The holder leaves those out. They watch nothing. That test is the only one, and shows it only by chance. It costs nothing.
