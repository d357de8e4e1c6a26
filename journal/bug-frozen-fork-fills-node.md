# After a restart, a frozen job with a forked heap keeps other jobs from starting (open)

Found by a tester of the last fixes. Three forked workers shared 70 MiB on a node of 128, a cgroup's freezer suspended them, and the daemon restarted. A new job then waited until they were thawed. No byte was wrong.

**Cause, by reading.** The next daemon does not know that the heap is shared, and reserves what it can for each worker. A frozen process never gives its reservation back.

0.2.0 does this too, but there a second restart cured it. It no longer does, probably since a process that must be paged [reserves what it has](bug-take-over-overfills.md).

No fix was tried. `test_a_frozen_job_with_a_forked_heap_leaves_room_after_a_restart` is expected to fail. A reservation whose process cannot be taken over could stop counting after a second, as that of a mapped file does.
