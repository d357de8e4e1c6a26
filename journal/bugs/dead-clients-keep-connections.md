# Dead clients used up the node's connections

**How it showed.** The known issues of 0.4.0 had it, as KH11. Clients that were killed while a strict volume waited kept other volumes from being opened.

**Cause.** A connection stays until its writes are carried out and saved, and counted all that time.

**Fix.** Those whose clients have gone do not count against the limit. They have as many places again, which bounds their memory. Closing them was rejected, since their writes must be carried out.

**Test.** `test_clients_that_die_while_they_wait_leave_their_connections_to_others` fails without the fix.
