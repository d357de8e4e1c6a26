# Local index is read often

Found by reading the manual and journal of 0.4.0 against its promises.

**KP65, open.** An index on nodes' own disks was read 2.5 times. 400 nodes at once have never run. Readers give up waiting for a load. Expected to fail: `test_readers_that_start_together_read_a_local_index_once`. In the simulator, 400 readers and 20 lenders read a server's index 1.7 times (`DISABLED_Long/Crowd`, five minutes). See [indexes-on-a-server](../decisions/indexes-on-a-server.md), [at-size](../measurements/at-size.md).
