# `scontrol update` gave a borrower more nodes

Found by the tester of Slurm: `update-gives-borrower-more-nodes`.

**Cause.** The filter looked only at the least number of nodes, and only at jobs with a grant.

**Fix.** It also refuses a wider range, a list of nodes, and other numbers of CPUs or tasks. A job with `--borrow` cannot change its partition. Such jobs must be submitted anew.

**Test.** `test_a_user_cannot_change_what_the_grant_was_counted_from`.

**The reproducer still reports its fourth case.** It takes `PAGELEND_SLURM_BORROW` for a sign of borrowing. But the move is refused, and the job runs in its unpaged partition, with no agent and no job on the node. There the variable is only the limit of a `pagelend run` that the user names.
