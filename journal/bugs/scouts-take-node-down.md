# Starting or ending a scout could take the node down

A tester of restarts found both.

| How it showed | Cause | Test |
|---|---|---|
| Beside a hung FUSE server no job got a scout, and after a restart no daemon could bind its port | A new scout had a copy of all the daemon's descriptors, and hung in `exec` as it closed that of a job's file | `test_a_hung_server_holds_up_no_scout` |
| At its cgroup's `pids.max`, the daemon aborted when a scout ended | A destructor started a thread to reap it | `test_a_scout_ends_while_the_node_can_start_no_thread` |

Both tests fail without the fix.

**Fix.** One thread starts and reaps all scouts. It takes a table of descriptors of its own before the daemon has any job's file, and
borrows the two that a scout needs.

**Rejected.** `CLONE_FILES`, and `CLOSE_RANGE_UNSHARE` in the child. The kernel still copies the first 64 descriptors, and a job's file can be among them.

**Cost.** One thread, and two wake-ups for each scout that starts. A daemon that can start no thread when it starts has no scouts until its next restart, and logs that.
