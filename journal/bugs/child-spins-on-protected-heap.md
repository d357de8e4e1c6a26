# A forked child faulted for ever on its protected heap

Found by the review of 0.2.0.

A fork of a process that fits write-protects its large mappings, so that each block is charged when it is first written. If there was no
room for a block and the child had no agent, the node gave up after 500 ms and forgot the blocks, but left them protected. It took each
further write fault for a missing page, found the page there, and woke the thread. The child and the daemon spun.

A write fault outside every area now lifts the protection of its half. The exception is a child whose mappings are in doubt, where the page could
be a file's. `test_a_child_without_an_agent_writes_what_it_shares` hung before.

Such a child takes a fault for each 4 KB. What it writes is not charged until it gets an agent, and the child of a raw `fork` may never get one.

**KP31, open.** What a child without an agent writes or maps is uncharged. It may never get an agent. Expected to fail: `test_an_odd_program[has_a_raw_child_that_maps_much]`.
