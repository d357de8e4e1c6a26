# A user's status shows a dead node as up

**Fixed.** Found by the tester of the fixes for `status`. It came with the fix of [status-misses-a-new-coordinator](status-misses-a-new-coordinator.md).

**How it showed.** Three nodes had one address and three ports. The second was down, and the third was added while the first ran. An ordinary user's `status` showed the second as up, with the third's figures, and the third as down.

**Cause.** A node named a member that its list lacks by the address without the port. The command gave that answer to the first silent host at the address.

**Fix.** Such a name has the port too, unless it is the default. So has that of an unlisted coordinator.

**Test.** `test_a_dead_node_is_not_taken_for_one_that_was_added_at_its_address` in `tests/system/jobs/test_missed_promises.py`.
