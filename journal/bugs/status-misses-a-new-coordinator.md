# `status` showed no coordinator after nodes were added

**How it showed.** A tester of the operator's tools added two named nodes to four, as the manual says. Root's `status` then said "no coordinator" in 9 calls of 30, in a healthy cluster.

**Cause.** A node names its coordinator by its own list of hosts, and by address if that list lacks it. `status` knew only names.

**Fix.** `status` turns such an address into the name that its own list has. It costs nothing.

**Test.** `test_a_node_that_was_added_later_is_shown_as_the_old_ones_coordinator` fails without it.

**A tester of this fix** found that it named the wrong node if one host's name was another's address. A name now goes first, which has no test.

**KP83, fixed.** After nodes were added, an ordinary user's `status` missed them, since a node asked only the `hosts` of its start. It now asks its members too, and calls them by address. The command gives them the names of its own list.
`test_an_ordinary_user_sees_a_node_that_was_added` and the end of the test above fail without that. The monitor still reads `hosts` only at its start.
