# One content for each opening in a mount

**Result.** A mount has one inode for each file, and a twin while an earlier content is open. Checksums of the pages that it has given decide whether a reader goes on.

**Partly replaced** by [mounts-refuse-in-doubt](mounts-refuse-in-doubt.md): an opening no longer goes on with a new version.

**The problem.** 0.4.0 made an inode of each status of a file, and always kept the kernel's cache. So equal times passed for equal bytes, a new mode excused any ctime,
and a `chmod` broke locks and bind mounts. Fifteen finds had that cause.

| Option | Why not, or why |
|---|---|
| One inode for each of the source's files, with the version in the handle | All openers share its cache, and the kernel asks nobody before it maps a cached page. After a rewrite, an old mapping would silently get a new opener's pages. |
| `FOPEN_DIRECT_IO` for all | It is exact, also for `sendfile`. But `MAP_SHARED` fails before Linux 6.6, and each `mmap` empties the cache. |
| A lease on the source | It would make writers wait, and sees no other machine. |
| **One inode, and a twin while an earlier content is open** | Chosen. |

These were judged from the source of Linux 6.12. Only the last was built.

**A status only ends trust.** `Content` notes a checksum of each page that it gives. When the status moves it empties the kernel's cache, and then admits a page if the seal or its checksum fits.
For a page that has neither:

- after a new size, after a new mtime on a server, while a writer is at work, or after a write that inotify has seen behind the old mtime, it gives EIO;
- after a local file's new mtime, or a new ctime that nothing explains, as on a server, it reads again all that it has given. If that is the same, no reader has seen anything but the present content, and they go on.

A sample in place of that whole pass would miss a small patch whose mtime was put back. Going on without any would mix two releases that have fixed times.

**Costs.** None was timed.

- 8 bytes of checksums for each 8 KiB that the kernel was given, until it drops the inode.
- Each `chmod`, link or renaming of an open unsealed index on a server makes each node read again, from that server, what it has read so far. A seal avoids that.
- A file with a writer, or whose times have not ticked yet, is not cached between reads.
- Ten times a second, the mount looks at the cached status of each open file.
- Emptying the cache waits for reads, which need desks of their own. So there are 4,096, and at most half may wait for others.
- The mount keeps `flock`'s locks itself. A refusal takes 0.1 s, since the kernel tells of a holder's `close` late.

**What is left.**

- `sendfile` and mappings see a change up to 0.1 s late. A store that moves no time shows to them only once somebody reads or opens the file, or its writer has left.
- A twin takes the name's inode away, and so a mount on top of that very file. That takes a change while somebody has the covered file open.
- A bound file can get no twin. While one program keeps an earlier content of it open, later openers can read the new one, but not map it.
