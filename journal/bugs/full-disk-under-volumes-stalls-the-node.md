# Many volumes on a full disk took all of the node's memory

**How it showed.** The tester of volumes found it, as `full-disk-under-volumes-stalls-the-node`. With 55 volumes on a node of 16 MB, reads and writes got no answer.

**Cause.** Each volume could have 256 KiB unwritten beyond the node's bound.

**Fix.** That allowance ends at a quarter of the node for all. A volume that then finds the buffers held by failed writes gets their error.

**Test.** `test_many_volumes_on_a_full_disk_leave_the_node_memory_to_answer` fails without the fix.
