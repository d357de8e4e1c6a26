# After an upgrade from 0.2.0, jobs that need kernel swap were refused

**How it showed.** A tester of operations upgraded a node as the manual says. Each job that needed swap then ended with status 125 and "key 'companions' not found".

**Cause.** `pagelend-swap` outlives the node's restarts, so it was still that of 0.2.0. `pagelend run` had stopped sending a field that only that release reads.

**Fix.** It sends the field again, which costs nothing.

**Test.** `test_the_swap_service_of_0_2_0_admits_a_job` failed before. A socket stands in for the old service.

## Jobs of 0.2.0

The same tester saw two bugs of 0.2.0 end its jobs at the upgrade's restart, as any restart of 0.2.0 would.

**A job grew a partly touched buffer by `realloc`,** and its agent lacks the fix for that. The next daemon now pages such a process at once, as it would at its first touch of another block.
`test_a_process_of_0_2_0_with_untouched_blocks_is_paged_at_once` failed before.

**Two jobs shared a cgroup after `pagelend run` had exited (open).** 0.2.0 keeps no record of it, so each got the whole limit, and the kernel killed one. The cgroup of an agent's process could serve instead.
That was not built. `test_so_do_those_that_0_2_0_has_started` drops that record from today's daemon, and is expected to fail.
