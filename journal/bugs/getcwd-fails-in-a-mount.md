# `getcwd` fails in a mount's replaced folder

**Open.** It gives an error, and no wrong answer. It is the price of [folders that never move](../decisions/mounts-refuse-in-doubt.md).

**How it shows.** A program works in a mount's folder, which is renamed in the source. Its relative names go on working. Once anybody has looked the old name up, `getcwd` gives ENOENT, where the source would give the new name.
On Linux 6.12 the same happens for a while without a renaming, when somebody else is refused that folder's name. The next look-up that succeeds mends it.

**Cause.** The kernel answers `getcwd` from its cached names, and only a look-up of the same inode under a new name moves one.

**Test.** `test_its_path_is_right_or_refused_just_after_the_renaming` holds the error.
