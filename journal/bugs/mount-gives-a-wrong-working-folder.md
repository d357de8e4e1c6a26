# In a mount, a working folder's path leads to the next release

**Fixed:** [the old name is refused to those inside the old folder](../decisions/mounts-refuse-in-doubt.md). See `test_its_path_is_right_or_refused_just_after_the_renaming`. What follows is the state of 0.5.0.

`mount-gives-a-wrong-working-folder` was found by the tester of clients, and is partly fixed. It breaks "a program stays in its folder when that is renamed" (I4, I10).

**How it showed.** A program works in the mount's `db`, and the source gets `mv db db.old; mv db.new db`. Relative names give the old files, but `getcwd` still says `db`.
So `realpath`, Python's `abspath` and make's `$(CURDIR)` give the new release's, with status 0. Once anybody has looked `db` up, `getcwd` fails with ENOENT instead.
On the source it says `db.old` at once. In 0.4.0 [all names gave the new files](mount-mixes-two-releases.md), and `getcwd` never failed.

**Cause.** The kernel answers `getcwd` from its cached names, and nothing tells it of the renaming.

**Fix.** The kernel moves a cached name, even one that it has dropped, when a look-up of another gives the same inode (`d_splice_alias`).

- A folder that has been entered, or lies above one, keeps its inode under a new name, if the old one no longer leads to it. The ledger has that, for the next server.
- `chdir` sends `FUSE_ACCESS`, so the mount knows which folders have been entered. `WorkingFolders` has inotify watch the folders above those. When one has moved, it looks the old name up through the mount, as the user who entered, and then the new.
  A folder that is removed, or has left the source, so gives ENOENT in place of the next release's path.
- Linux 6.12 also drops a name when anybody's look-up of it fails, as a stranger's does. The mount looks that up again too.

At first the new name came first, and any held folder could move. But Linux 6.12 checks a cached name by the letters that it has when the request is read. So a look-up of `db` could be carried along to the old release. That is by reading: its test has not been seen to fail.
The mount now also refuses a name that does not fit its request's length. That [was not enough](look-up-follows-the-old-release.md).

Numbering folders by identity alone was rejected: a bind mount in the source gives one folder two names, and the kernel would move its programs between them. Watching all held folders could use up root's watches.

**Cost.** A thread, an inotify instance and up to 1,024 watches. A folder takes a second record, and each record 4 more bytes.

**Tests.** tests/system/files/test_mount_working_folders.py. At first the old name was tried as root, whom NFS refused: `test_a_working_folders_path_follows_where_root_cannot_look` showed that.

**What is left.**

- `getcwd` sends no request, and a renaming in the source does not wait for the mount. So the path is wrong until the mount has run: `test_its_path_is_right_just_after_the_renaming` is expected to fail.
- inotify does not hear of another machine's renaming. The path is then mended when somebody looks the new name up, as on NFS itself. That also holds for a mount that has been moved, or detached from its target.
- A folder that is renamed during a take-over gives ESTALE, and has no path.
- After a look-up has failed during the outage of a `soft` NFS source, `getcwd` on Linux 6.12 gives ENOENT until the next look-up. That was seen once, and has no test.
