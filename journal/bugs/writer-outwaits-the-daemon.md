# Writer outwaits the daemon

**Fixed.** [Only an index is paged](../decisions/only-indexes-are-paged.md), so the node takes no lease, and any other file shows its changes at once. The rest of this entry is of 0.5.0.

Found by reading the manual and journal of 0.4.0 against its promises.

**KE11, open.** A job is ended if a writer of its paged file waits 30 to 40 s while the daemon is away. The lease is shorter than `restart_wait`. Expected to fail: `test_a_job_outlasts_a_writer_while_its_daemon_is_away`.
