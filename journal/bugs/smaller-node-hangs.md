# A next daemon with less memory hung a job that had patches

Found by the review of 0.2.0.

**Cause.** All patches were inherited, and filled the node. They were written out only as other pages were evicted, and none was left to evict.

**Fix.** After a take-over, `Patches::shed` writes out patches until they fit their budget. It cannot wait for memory, so it may use 128 pages more.

**Test.** `test_a_smaller_node_writes_out_the_patches_that_it_cannot_keep`.

**Cost.** The node is over its new limit until the disk has taken them.

**KP41, open.** A next daemon with less memory is over its limit until patches are written. It cannot wait for room. Expected to fail: `test_a_smaller_node_has_no_more_patches_than_its_limit`, which found 15 MB of frames on a node of 12 MiB.
