# Local index is read often

Found by reading the manual and journal of 0.4.0 against its promises.

**KP65, open.** An index on nodes' own disks was read 2.5 times. 400 nodes at once have never run. Readers give up waiting for a load. It has no test yet. See [indexes-on-a-server](indexes-on-a-server.md), [at-size](at-size.md).
