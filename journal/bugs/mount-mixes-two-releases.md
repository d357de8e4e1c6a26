# A mount mixed the files of two releases

**Fixed:** [a replaced source gives ESTALE](../decisions/mounts-refuse-in-doubt.md). See `test_nor_does_a_program_in_the_top_get_the_next_releases_files`. What follows is the state of 0.5.0.

**How it showed.** Found by the tester of indexes, as `indexes/mount-mixes-two-releases`. After `mv db old; mv new db`, a program whose working folder was `db` got the new release's files.

**Cause.** A folder was known by its path alone.

**Fix.** A folder's inode has its device, number and file handle, and the mount holds it open while the kernel knows it. Names are looked up in that descriptor. A folder that is not held, as after a kill of the server, must still be the same under its name, or gives ESTALE.
Comparing numbers alone would fail a program whose automount has expired, or whose FUSE source makes numbers up.

**Test.** `test_a_program_in_a_folder_never_gets_the_next_releases_files`.

**Cost.** A file system below the source is busy once the mount has entered it, as under a bind mount.

**What is left.** The mount's top stands for the source's path. If that folder itself is replaced, a program in the top gets the new files: the kernel asks alike for relative and absolute names.
Holding the top too would give every new open the old release. `test_nor_does_a_program_in_the_top_get_the_next_releases_files` shows that this is open.

**Why no answer of the server is right.** Take a program that entered the top before the replacement, and one that entered after it. The first must get the old files, and the second the new.
The kernel has one root inode for a FUSE mount, and never looks it up again, so both have the same working folder and send the same request. Their children inherit it with no request at all.
A second mount on top of the first would tell them apart. It was not built: `umount` would then uncover the old release, and a container that has bound the top would never get the new one.

**An attempt.** `chdir` sends `FUSE_ACCESS`. So the server held the top for each process that entered it, and answered its look-ups, and its descendants', from that folder. The test passed.
But the same program then got the *old* release by its absolute path, which is another wrong answer: `test_a_program_in_the_top_gets_the_next_release_by_its_path` failed. It was taken out.
ESTALE for such programs would fail all their absolute paths too, and would not reach one that has the top open as a descriptor.
