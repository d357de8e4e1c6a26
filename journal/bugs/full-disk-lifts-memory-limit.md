# A full disk took a node over its memory limit

Found by the tester of the pager, before any release had it. Fixed.

A node of 256 MiB held 319 MiB, and its status showed no excess. One job waited for room on the disk, and a second then grew.

[Such a job is parked](full-disk-holds-up-other-jobs.md), and parking stops charging for what lies beyond half of the node. That is meant for a frozen process, which may never go on.
`Residency::park_for_disk` now keeps every charge, and a process that is being adopted keeps its reservation meanwhile.

The cost is that a new job waits if the parked one has the rest of the node, as it did before jobs were parked for the disk.
A reader beside it gets about 2.5 MB a second: unwritten victims count as memory that is about to be free, so a batch is evicted only every 100 ms.

The test is `test_a_node_keeps_its_limit_while_its_disk_is_full`.
