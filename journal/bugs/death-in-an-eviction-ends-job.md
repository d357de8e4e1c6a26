# Death in an eviction ends job

Found by reading the manual and journal of 0.4.0 against its promises.

**KE50, open.** A process that dies in an eviction ends the job, if a new or `CLONE_VM` child needs those pages. The pages die in its staging area. Expected to fail: `test_a_rare_program[dies_in_an_eviction_beside_a_child]`.
