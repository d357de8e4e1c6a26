# `status` showed no coordinator after nodes were added

**How it showed.** A tester of the operator's tools added two named nodes to four, as the manual says. Root's `status` then said "no coordinator" in 9 calls of 30, in a healthy cluster.

**Cause.** A node names its coordinator by its own list of hosts, and by address if that list lacks it. `status` knew only names.

**Fix.** `status` turns such an address into the name that its own list has. It costs nothing. An ordinary user's `status` and the monitor leave new nodes out until a restart, as the manual says.

**Test.** `test_a_node_that_was_added_later_is_shown_as_the_old_ones_coordinator` fails without it.

**A tester of this fix** found that it named the wrong node if one host's name was another's address. A name now goes first, which has no test.
An ordinary user on a new node still sees no coordinator until the old nodes are restarted. That is open, and has no test.

**KP83, open.** After nodes are added, an ordinary user's `status` misses them, and can show no coordinator. `hosts` is read only at the start. Expected to fail: `test_an_ordinary_user_sees_a_node_that_was_added`.
