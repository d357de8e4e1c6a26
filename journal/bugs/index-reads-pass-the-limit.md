# Index reads pass the limit

Found by reading the manual and journal of 0.4.0 against its promises.

**KP25, open.** A daemon that serves index reads puts a small node 6% to 13% over. Untraced. Perhaps staged pages stay with `malloc`. Expected to fail: `test_a_node_that_serves_reads_keeps_to_its_limit`. See [checking-indexes](../decisions/checking-indexes.md).
