# A slow name server ended jobs at a restart

Found by the tester of the site's tools: `slow-name-server-ends-jobs-at-a-restart`. With the first of two name servers down, `restart_wait` passed before the new daemon turned to its jobs, and root's `status` waited as long.

**Cause.** All hosts were looked up in turn before anything else, each after the resolver's timeout.

**Fix.** `NameLookups` uses up to 32 threads, and takes the machine's own name first. A node starts after a second once it has its own address, and learns the others as they come. `status` asks its machine's node while names are slow.

**Cost.** In that case a node does not notice that a second entry of `hosts` is its own machine too. `doctor`, and `status` without a node, still wait for every name.

**Test.** `test_a_node_serves_and_shows_its_status_while_look_ups_hang`.
