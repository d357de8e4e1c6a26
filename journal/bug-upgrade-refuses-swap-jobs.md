# After an upgrade from 0.2.0, jobs that need kernel swap were refused

**How it showed.** A tester of operations upgraded a node as the manual says. Each job that needed swap then ended with status 125 and "key 'companions' not found".

**Cause.** `pagelend-swap` outlives the node's restarts, so it was still that of 0.2.0. `pagelend run` had stopped sending a field that only that release reads.

**Fix.** It sends the field again, which costs nothing.

**Test.** `test_the_swap_service_of_0_2_0_admits_a_job` failed before. A socket stands in for the old service.

**What an upgrade cannot cure.** The same tester saw two bugs of 0.2.0 end its jobs at the upgrade's restart, as any restart of 0.2.0 would. One job grew a partly touched buffer by `realloc`, and its agent lacks the fix. Two others shared a cgroup
after `pagelend run` had exited, and 0.2.0 keeps no record of it. No fix was tried.
