# In a mount, a working folder's path leads to the next release

`mount-gives-a-wrong-working-folder` was found by the tester of clients, and is open. It breaks "a program stays in its folder when that is renamed" (I4, I10).

**How it shows.** A program works in the mount's `db`, and the source gets `mv db db.old; mv db.new db`. Relative names give the old files, but `getcwd` still says `db`.
So `realpath`, Python's `abspath` and make's `$(CURDIR)` give the new release's, with status 0. Once anybody has looked `db` up, `getcwd` fails with ENOENT instead.
On the source it says `db.old` at once. In 0.4.0 [all names gave the new files](bug-mount-mixes-two-releases.md), and `getcwd` never failed.

**Cause.** The kernel answers `getcwd` from its cached names, and nothing tells it of the renaming.

**Test.** `test_a_working_folders_path_leads_to_it`.

**Another way.** On Linux 6.12, `realpath` of a relative name also failed with ENOENT after a look-up had failed during the outage of a `soft` NFS source, although the server was back. That was seen once, and has no test.

**What could be done.** `getcwd` sends no request, and a renaming in the source does not wait for the mount. So no server can be right just after it.
The kernel does move a cached name when a look-up of another gives the same inode. So the mount could mend the path a moment later, by watching its held folders and looking their new names up.
That needs inodes whose numbers do not come from their names, and a way into the mount from its own server. It was not tried.
