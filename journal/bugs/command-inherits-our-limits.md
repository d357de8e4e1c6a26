# With `--or-unpaged`, the command inherited a raised limit of descriptors

**How it showed.** A tester of the connectors saw the hard limit in place of 1,024 in every task under Slurm's plugin, and a timer slack of 1 ns. A program that uses `select` can fail by that.

**Cause.** `pagelend run` first asks the node whether it is there. That call raised the limit, for asking many nodes, and its event loop set the slack.

**Fix.** A call to one node leaves the limit alone, and a loop puts the slack back when it ends. `test_asking_the_node_first_leaves_the_commands_limits_alone` fails without that. It costs nothing.
