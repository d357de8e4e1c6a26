# Mounts refuse in doubt

**Result.** A mount keeps the kernel's cache, and each opening gives one version or an error. Folders never move, a replaced source gives ESTALE, and a job whose read fails is ended before it gets the error.

## Versions

`test_mount_versions.py` reads by `read`, `sendfile` and a mapping, beside five kinds of change. Three ways of 0.5.0 could give another version than the opened one:

| What it did | Now |
|---|---|
| After a change it read again all that it had given, and went on with the new version. The rest could be half written. | Only the seal, the checksums of given pages or the node's copy vouches for a page, [as in a job](openings-keep-their-version.md). |
| `stat` gave the kernel a cut file's new size, at which `sendfile` ends without asking. | An open inode keeps its size. |
| A new opener of a bound file, which has one inode, got direct I/O. By the kernel's code, a private mapping and an older kernel's `sendfile` take the cached pages all the same. | It gets ESTALE while an earlier opening lasts. |

Direct I/O for every opening lost: a second read of 48 MiB took [0.3 s in place of 0.07](../bugs/mount-sends-old-bytes.md), and each `mmap` empties the cache. It would only have hidden the opened content sooner.

## Folders

0.5.0 moved a renamed folder's inode to its new name, to keep `getcwd` true. That was always late, and let [look-ups follow the old release](../bugs/look-up-follows-the-old-release.md).
Now an inode has one name for life. What `getcwd` gives must then not lead to the next release, so a look-up asks where its caller works, and refuses the successor of that folder.
A first trial noted each `chdir` in memory, which a kill of the server loses. The file handle of `/proc/PID/cwd` has the inode's number, and takes no request.

**Cost.** A `readlink` for each look-up, and [`getcwd` fails](../bugs/getcwd-fails-in-a-mount.md) in a replaced folder. A caller outside the mount's PID namespace cannot be asked.

## Failed reads

| Option | Verdict |
|---|---|
| The mount tells the node | The first plan. But a node does not know jobs that are paged by kernel swap, which are the usual users of a mount, and its daemon may be away. |
| The agent ends the job at EIO | Static programs and mappings pass it. It is kept for [a mount that has died](../bugs/dead-mount-passes-for-the-end.md). |
| **The mount tells the job's keeper, and holds the answer back** | Chosen. Every job has a keeper, which is an ancestor of the caller. |

The mount cannot tell the kernel's read-ahead from a read, so a page that the job would never have needed can end it too.
