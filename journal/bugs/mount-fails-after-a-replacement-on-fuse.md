# A mount of a FUSE source gives EIO just after a replacement

**Open, and not traced.** It gives an error and no wrong byte, and a job that meets it is ended. It has no test.

The outside check of the promises replaced files on a FUSE server while readers opened them through a mount of it. A few openings that began shortly after a replacement failed their reads with EIO.

The likely cause is that the server's cached status still names the old file, so the mount finds the version changed at its first read, and [refuses in doubt](../decisions/mounts-refuse-in-doubt.md).
