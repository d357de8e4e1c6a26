# After a restart, a frozen job with a forked heap kept other jobs from starting

**How it showed.** A tester of the last fixes had three forked workers share 70 MiB on a node of 128. A cgroup's freezer suspended them, and the daemon restarted. A new job then waited until they were thawed. No byte was wrong.
0.2.0 does this too, but there a second restart cured it, until a process that must be paged began to [reserve what it has](take-over-overfills.md).

**Cause.** The next daemon does not know that the heap is shared, and reserves what it can for each worker. It then wants to page them. But it adopts no page before the agent has answered, and a frozen agent does not. The reservations
filled the node, and nothing could be evicted.

**Fix.** A reservation lapses once the agent has been silent for a second while its process waits to be paged. That memory is then charged like any outside the pager, with at most three eighths of the node.
After the thaw, each page is adopted only when there is room for it.

**Test.** `test_a_frozen_job_with_a_forked_heap_leaves_room_after_a_restart` hangs without the fix.

**Cost.** None for a job that runs. A tester of this fix saw such a job of 73 MiB report an excess of 31 MiB under a limit of 100. Its fixer's one try with a neighbour did not repeat that.
By reading, the charge for memory outside the pager stays for up to 0.1 s after the thaw, while the same pages are adopted, so the report can count them twice.
A single process of 283 MiB on a node of 400 was charged 396, and 289 if it had not been frozen.
Four that shared 70 MiB on a node of 128 reported an excess of over 60, but [the restart alone](restart-unshares-forked-heap.md) overstates theirs too.

**KP37, fixed.** Each page that is adopted after a lapse is now taken off the charge for memory outside the pager at once. A process that fits is [no longer paged](restart-unshares-forked-heap.md) for the restart alone.
The test is `test_so_is_one_that_was_frozen_meanwhile`.
