# Hung reads keep frames

Found by reading the manual and journal of 0.4.0 against its promises.

**KH13, open.** Reads from a hung server keep the node's frames until it answers. The read cannot be withdrawn. It has no test yet. An attempt did not show it: A job was killed while its reads hung on a FUSE server, but the node's `own_bytes` stayed above the test's bound with a sound server too, so that showed nothing. See [hung-file-servers](hung-file-servers.md).
