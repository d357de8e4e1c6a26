# `scontrol update` gave a borrower more nodes

Found by the tester of Slurm: `update-gives-borrower-more-nodes`.

**Cause.** The filter looked only at the least number of nodes, and only at jobs with a grant.

**Fix.** It also refuses a wider range, a list of nodes, and other numbers of CPUs or tasks. A job with `--borrow` cannot change its partition. Such jobs must be submitted anew.

**Test.** `test_a_user_cannot_change_what_the_grant_was_counted_from`.
