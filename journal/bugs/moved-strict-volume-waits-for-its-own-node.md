# A moved strict volume waited for its own node

**How it showed.** The tester of volumes found it, as `moved-strict-volume-waits-for-its-own-node`. Among four nodes, only `--force` brought it back.

**Cause.** The node's own answer was dropped, since a snapshot would put its notes back with the file.

**Fix.** That answer counts during `replace-witnesses`, which then replaces the node. The state names that command.

**Test.** `test_a_volume_moves_to_one_of_its_three_witnesses` fails without the fix.
