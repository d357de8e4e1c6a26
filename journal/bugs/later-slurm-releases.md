# Three mismatches with Slurm 25.05 and 26.05

Found by the reviewer of what the code assumes, in Slurm's source. Neither release was run: the tests give the code what that source would.

| Cause | Fix | Test |
|---|---|---|
| From 25.05 a job may ask for `a\|b`, but not beside another licence, so such a borrower was refused. | It gets its first choice, and may wait longer for that. | `test_a_borrower_with_a_choice_of_licences_gets_the_first` |
| 26.05 names a job's cgroup by another id, so a job was also held to the sum of its processes. | That form of name counts too. | `QuotaTest.SlurmsCgroupEnforcesAStepEvenIfItAllowsMore` |
| 26.05 gives a batch script the step -5. | Slurm's special steps count as none. | `test_what_the_node_knows_of_a_task` |
