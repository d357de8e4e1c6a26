# Swap keeps the nodes old size

`swap-keeps-the-nodes-old-size` was found by the tester of the site's tools. Runs that showed it: 3 of 3, control 0 of 2.

**How it showed.** After `memory` is lowered and the node restarted, jobs under kernel swap still get the old size, and `status` hides it.

The node goes from 256M to 64M. A static program that starts afterwards keeps all its 90 MB resident. Its report gives a limit of 240 MiB, and `status` shows 62 MiB own and no excess. After a raise, such jobs likewise swap at the old size.

A job alone may have its node, and no more. An excess shows in `status`. docs/site.md asks to stop pagelend-swap only for a change of `store_dir`, and the unit is made to outlive the node's restarts.

**Cause,** from reading the code of 0.4.0: the swap service asks for the node's memory once, at its start (src/swap/service.cc:154), and src/swap/jobs.cc:132 divides that for good. The daemon cuts the charge down to its own limit (src/swap/node_share.cc:43), so it counts no excess.

**Fix.** The answer to each `swap_charge` has the node's memory, and the service shares that out.

**Test.** `test_a_job_gets_the_nodes_present_size` in the guest.
