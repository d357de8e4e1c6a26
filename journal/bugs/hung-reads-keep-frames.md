# Hung reads keep frames

Found by reading the manual and journal of 0.4.0 against its promises.

**KH13, partly fixed.** Reads from a hung server kept the node's frames until it answered. Those that wait in the queue and are no longer wanted now go within a second: `DiskTest.WithdrawnReadsDoNotWaitBehindThoseThatHang`. Those that are inside the kernel keep theirs, since the server may still fill them. Their number is bounded for each device. That part has no test: in an attempt, `own_bytes` stayed above its bound with a sound server too. See [waits-for-file-systems.md](../decisions/waits-for-file-systems.md).

A second attempt found no symptom to test. With 5 to 32 of the daemon's threads hung in reads for killed readers, mappers or preloads, `own_bytes` and `free_bytes` were exactly what they are beside a sound server. So the status does not count what those reads keep.
