# Touch fails a mounts readers

Found by reading the manual and journal of 0.4.0 against its promises.

**KE5, open.** In 0.4.0: `touch` gives EIO to a mount's readers, and so does renaming the open file. A sealed index's get it after a restart. Try judging by the seal's digests. It has no test yet. See [bug-replacement-with-backup-gives-mount-eio](bug-replacement-with-backup-gives-mount-eio.md).
